# Bugs

Each bug has one entry: how it showed, its cause, the fix, what the fix cost, and the test. [The known issues](../../docs/known-issues.md) list
the bugs that are still open, and [the journal](../README.md) has the design decisions. [The ledger](ledger.md) says in one line how each bug stood at 1.0.0-rc.2, and [another entry](../changes-of-rc2.md) what the fixes cost.

## The export differed from the trained model, or learned wrongly

- [Slow relays](slow-relays.md): why the worst hosts lost rows; two causes are fixed, and a third is open.
- [The export routed differently from the trainers](export-routing.md): and the biases drifted.
- [Trainers drop slow hosts' answers, and the export uses those experts](slow-hosts-experts.md): open.
- [Hosts near the limit](hosts-near-the-limit.md) and [behind relays](relayed-hosts-rows.md): their experts learned from too few rows.
- [The export got worse in a calm run](large-experts.md): experts outgrew the trainers' filter, and froze.
- [Gradients were applied over 32 versions late](late-gradients.md): and what clearing the residual costs.
- [The head's bias sank for ever](sinking-bias.md): it had no weight decay.
- [Biases at their limit](biases-at-their-limit.md): where each expert had few rows, all of them rose.
- [A score moved the model](score-moved-biases.md): why two tests of the commands failed now and then.
- [Rows of odd widths were not rotated](odd-widths.md)
- [The count of tokens was wrong, and dipped](count-of-tokens.md): with experts that wait for room, move or restart.
- [Held-out text was trained on](held-out-trained-on.md)

## An owner's work was lost or went unsaved

- [Parts moved in calm runs, and a founder kept its parts](needless-moves.md): busy processors looked like slow links.
- [The last ways to lose an owner's work](last-ways-to-lose-work.md)
- [A holder that died with the leader](holder-that-died-with-the-leader.md): it cost its owner 90 s of work.
- [`leave` and elections cut short the wait for held-back work](held-back-waits.md)
- [An honest checkpoint was held back for ever, and nothing repaired the last save](held-back-saves.md)
- [An owner of over 134 MB stopped saving](large-owners.md)
- [Work that waited for a suspended council was dropped](council-stood-still.md): its owner claimed time that the leader's clock had not seen.
- [A node near its monthly cap stopped without handing over](handover-at-a-cap.md)
- [A handover that no holder took dropped its steps](handover-without-holders.md): after 45 s, though its owner was alive and had them.
- [A part that stayed damaged](damaged-for-good.md): its owner kept it unsaved, and an attack had been narrowed so that no seed showed it.
- [A handover gave up at once on holders that were silent for a moment](silent-holders.md)
- [One absent holder](one-absent-holder.md) and [seed 23](seed-23.md): a wrong test, and probably a wrong judge.
- [Repair waited for a failover](repair-without-an-owner.md): holders now make spare copies.
- [Repair waited behind ordinary saves on a slow link](slow-repair.md)
- [Disks filled up with copies that had been dropped](full-of-dropped-copies.md)
- [Read errors](read-errors.md): taken for corruption; also stopped nodes in a census, and a user's files.
- [Leaving](leaving.md): `leave` said that a folder might go when it held the only copy.
- [Vouching unread](vouching-unread.md): a holder told a leaver of copies that it had lost.
- [A holder never asked](holder-never-asked.md): after the swarm had grown, or with a full list of members.

## Two histories, or versions that fell

- [Stale voters](stale-voters.md): three or more undid saves, deleted their copies and reused versions.
- [A second council](second-council.md): a founder's first disk split the run for good, and a lone founder never resumed.
- [A review or a census took a second council's copies for later saves](second-councils-copies.md)
- [A council's only voter could start a second one, where no note stopped it](sole-voters.md)
- [An organiser that was cut off lost saves by `order recover`](recovered-alone.md)
- [A run that is founded twice](founded-twice.md): why its first invite leads to either swarm.
- [Clients after a merge](clients-after-a-merge.md): they took the true owners for impostors.
- [What a census forgot](census-forgets.md): older copies, earlier losses, a run that had saved nothing, and why five restarted voters must wait.
- [A save that one member remembers](one-members-memory.md): a review didn't wait for it, and a census came to believe a false one.
- [A give-up in a review](give-up-in-a-review.md): it let a version fall, and stayed in force.
- [A give-up that found a later checkpoint](give-up-finds-more.md): nobody warned, and the save's copies were dropped.
- [A forgotten give-up](forgotten-give-up.md): its saves looked like a second council's.
- [A client saw a version fall](versions-fall.md): downloads and `saved` didn't count as seen.
- [A download that was never confirmed](unconfirmed-downloads.md): it didn't wait for what a review had adopted to be saved.

## Councils that stopped

- [A council destroyed its own majority](council-removes-its-majority.md)
- [Four ways for a council never to elect or commit again](councils-that-never-elect.md)
- [Councils that need an order](councils-that-need-an-order.md): a founder's empty disk is mended, and a smaller quorum is not safe.
- [Short-lived leaders](short-lived-leaders.md): none lasted for long enough to find its predecessors dead.
- [A council kept its one voter after a crowd had come while it waited for the organiser's folder](learners-pile-up.md)
- [Members that left and came back were locked out](skipped-certificates.md)
- [A refused certificate](refused-certificate.md): its owner never noticed.
- [After `order recover`, a part stayed dead with no warning](dead-part-after-recovery.md)
- [A recovered council did not believe the founder's import](import-after-recovery.md)
- [A full disk counted as a restart](full-disk-restart.md): a voter that had forgotten nothing came back unsure.
- [Owners stopped during a review](owners-stop-in-a-review.md): an expert that waited longer than the others is served by nobody, and why that stays.
- [After a change of leader, `status` said that more members must join](new-leaders-false-shortage.md)
- [No list of snapshots after a recovery](reader-after-a-recovery.md): a reader that knew the leader never learned of its new generation.

## Snapshots and rollbacks

- [Snapshots expired, changed or lacked parts, with honest members](snapshots-and-dates.md)
- [Clocks that were wrong together expired snapshots](wrong-dates-together.md): and nobody challenged their copies.
- [Weekly snapshots piled up](snapshots-pile-up.md): what the catalog had forgotten was taken for an outage.
- [A swarm that is off at night](nights.md): the snapshots that stand in for its daily ones were not taken, or not kept.
- [A forgotten snapshot](forgotten-snapshot.md): stale voters left it out of the list, and could take its id again.
- [A stray copy](stray-copies.md): a council that had forgotten a snapshot inherited a copy that was never entered.
- [An outdated order](outdated-order.md): `order snapshot` didn't notice a recovery, and a forgotten order was taken again.
- [A rollback without room](rollback-without-room.md): parts that waited for room could never be exported.
- [An ordered snapshot without room](ordered-snapshot-without-room.md): automatic ones took what was freed for it.
- [An import stalled when a snapshot fell due](import-and-snapshot.md)

## Leaders and voters that lie

- [Two replicas](two-replicas.md): together they can erase a council's parts.
- [A leader had every copy of a shard deleted](dropped-for-no-save.md)
- [One member put a part beyond a rollback](beyond-a-rollback.md)
- [A leader forged snapshots, and used up their room](forged-snapshots.md)
- [A leader's last acts](a-leaders-last-acts.md): more ways in which it could outlast its ban.
- [Unrepaired snapshots](unrepaired-snapshots.md): a lying leader let their copies dwindle.
- [A leader that neglected parts led until it was banned](neglected-parts.md): its followers now elect another, and accuse nobody.
- [Neglected snapshots](neglected-snapshots.md): a lying leader had another council drop the last complete one.
- [A leader that recorded no saves was never accused](ignored-saves.md)
- [A reader stayed with a deposed liar](reader-stays-with-a-liar.md)

## Owners and trainers that lie

- [Liars that need recomputing](needs-recomputing.md): the patient owner, and one of only two trainers. Both are open.
- [Crude noise was saved after a minute of unsaved training](crude-noise.md)
- [A new leader believed any claim of time, and a young part any age](claims-of-time.md)
- [An owner's false age or step outlived it](what-an-heir-inherits.md)
- [An owner that saved nothing more](unsaving-owner.md): it kept its parts until it was banned.
- [A shard's owner could stall training or frame trainers](shard-owners.md): and newcomers believed any lender.
- [One trainer's flood made the others count for nothing](floods.md): three estimates went by gradients, and not by members.
- [One member had honest members named for a week](framed-members.md)
- [A slow trainer was accused](slow-trainer-accused.md): stale gradients looked reversed.

## Abuse of the network

- [Gigabytes for a client, and stalled uploads](memory-budget.md): what the net's budget missed.
- [Waiting handlers](waiting-handlers.md): they took the memory budget, and QUIC's buffers were outside it.
- [Callers that lose their replies, and requests that never come](lossy-callers.md): two cheap ways to take a node's link.
- [Reflection](reflection.md): replies, relayed packets and a mirror's redirects went to any address.
- [False sleep](false-sleep.md): one member's timestamps stopped every host.
- [A busy impostor](busy-impostor.md): it hid an expert from new clients.
- [One member's records](one-members-records.md): a hidden host, a full store, and a dead host that stays listed.
- [Late bans](late-bans.md): a connected client never heard of them.
- [Pure clients](pure-clients.md): seven things that were shared by key and not by member.
- [Banned keys and relays](banned-keys-and-relays.md): they could take a relay's share and its places.

## Late calls, joins and lookups

- [Waits before the deadline](waits-before-the-deadline.md): the pacer and `RemoteMoE` held calls before their 3 s began.
- [A suddenly starved node](sudden-starvation.md): late calls, and where the limit lies.
- [Joins were late after a limit on memory was lowered](joins-after-a-lowered-limit.md): the old host dropped each part before a dead heir was replaced.
- [Late joins through a flooded downlink](late-joins-and-floods.md): also in a rollback, and links of 2 Mbps.
- [A reader on a slow link blamed the council](slow-reader-blames-the-council.md): its own fetches kept the answer out.
- [A partial lookup](partial-lookup.md): a node that held some of a key's records called them all.
- [Lookups that passed over a key's servers said that live experts had no host](lookups-past-silent-servers.md)
- [Lookups left out live hosts](lookups-left-out-live-hosts.md): a paused owner counted as dead, and a read after a sleep took 6 s.
- [Dead hosts in lookups](dead-hosts-listed.md): on one member's word, or after a sleep.
- [Routers that filter by address](address-filters.md): their nodes passed for open.
- [Unreachable hosts](unreachable-hosts.md): false openness, deaf relays and new addresses.
- [A partition that never merged](partition-never-merges.md): both sides had given up on each other.

## The text

- [Copies of the text](text-copies.md): a holder that lies, a piece that stayed at three, and lost text that was added again.
- [Text](text.md): lost after `add-data`, called safe on one disk, or never called safe.
- [False claims kept a piece of the text from being copied](false-claims-of-text.md)
- [One false claim hid that a piece of the text was lost](hidden-loss-of-text.md)
- [One member's pleas stopped the copying of the text](pleas.md)

## Orders and keys

- [Orders that were reported as given were lost](lost-orders.md)
- [An order that one member had taken](order-taken-by-one.md): it was reported as given.
- [`replace-key` from a backup destroyed the key and left the thief in charge](replace-key.md)
- [The issuer of a member that stayed only a moment was forgotten](brief-members-issuer.md)
- [An order was refused just after `replace-key` was killed](half-spread-replacement.md)
- [`passphrase` wrote the old key over the new one](old-key-written-back.md)
- [A killed `init`](cut-off-init.md): one that was cut off at its very end couldn't be repeated.

## Exports and Python

- [An export could be zeros, half replaced, or a mixture across a rollback](exports.md)
- [After a power cut, an export replaced a good one with a file that had no header](export-without-a-header.md)
- [An export without links](swap-without-links.md): a kill during the swap left no model, on Windows and FAT.
- [The exported model ignored its arguments](ignored-arguments.md): wrong losses and gradients in `transformers`.
- [`RemoteMoE` returned a wrong gradient, and other faults of the Python client](python-gradients.md)
- [The example's loss jumped about](example-loss.md): it lacked a norm.

## A volunteer's computer

- [A node that backed off by mistake stayed backed off](backing-off-among-busy-peers.md): among busy peers.
- [A node forgot its limits, or stopped for a full disk or a missing key](starting-and-resting.md)
- [Other users of a computer could read a key and delete a node](other-users.md)
- [A clock that jumped ahead](clock-ahead.md): it cleared the month's count of traffic.
- [The upload limit](upload-limit.md): a node sent a little more than it was allowed.
- [A crash in the background](background-crash.md): the node stayed down.
- [A half-written file](half-written.md): it warned for good.
- [Memory under churn](memory-under-churn.md): the heap counted for 72 minutes; the rise was the allocator's.

## Tests and judges

- [Blind judges](blind-judges.md): what the simulator passed or never drew, and tests that trained on the project's own text.
- [Eleven tests that were loosened after a failure](loosened-tests.md): which are right as they are, and how the others were restored.
- [Nine stories that failed on other seeds](stories-on-other-seeds.md)
- [Two stranded councils got no order](stranded-seeds.md): the simulator's judges missed a change of voters, and took a liar for a spare.
- [An unconfirmed heir](unconfirmed-heir.md): the checker of joins took it for a running owner.
- [The judge of joins and experts that wait for room](joins-to-waiting-experts.md): it called such a join late, though the expert had no owner.
- [Two tests of the commands could choose the same port](ports-of-tests.md)
- [A full disk cost a run its report](lost-report.md): the lab wrote the model first.

## Of 1.0.0-rc.3

- [After a census, `leave` let go of the last copy of a passed-over save](a-census-forgot-abandoned-saves.md)
- [A holder deleted a confirmed save that it took for an unfinished attempt](a-confirmed-save-taken-for-an-attempt.md)
- [A holder deleted the copies on a disk that had been away](a-disk-that-was-away.md)
- [A folder joined another run, which deleted its saves](a-folder-joined-another-run.md)
- [Parts stayed unrun for which only the leader had room](a-leader-with-room.md)
- [A leaver that heard late reported a loss that never happened](a-leaver-that-heard-late.md)
- [`leave` lost steps if nobody had room for its parts](a-leaver-without-heirs.md)
- [A snapshot took the next save's room](a-snapshot-took-the-next-saves-room.md)
- [A holder never reported a rotten copy that it had been sent twice](a-tombstone-hid-a-loss.md)
- [`give-up --all` lost an earlier release's snapshot](an-earlier-releases-snapshot-given-up.md)
- [`export --from-folders` gave a save that was never confirmed](an-export-of-an-unconfirmed-save.md)
- [An old `order give-up` passed over a save in a later absence](an-old-give-up.md)
- [After 17 blackouts, old ancestors were called abandoned](ancestors-called-abandoned.md)
- [Attempts that were never saved filled a disk for good](attempts-filled-a-disk.md)
- [No order could be given beside a banned node](banned-local-node.md)
- [The best snapshot was deleted when the scores behind it stopped counting](best-snapshot-forgotten.md)
- [Ctrl-S lifted the monthly cap](blocked-terminal.md)
- [Calls were late on nodes that fell to a fiftieth of their processor](calls-that-had-not-begun.md)
- [`RemoteMoE` gave wrong gradients under `torch.utils.checkpoint`](checkpointed-moe.md)
- [Routing biases beyond the bound were clamped](clamped-biases.md)
- [Members kept the count of tokens that a rollback had undone](count-across-a-rollback.md)
- [A full disk made a node forget its month's traffic](count-lost-on-a-full-disk.md)
- [The count of tokens was too low, or missing](counts-too-low.md)
- [An export just after a blackout credited nobody](credit-after-a-blackout.md)
- [An export from folders left the last members out of the credit](credit-from-old-folders.md)
- [The curve kept points that a rollback had undone, and lost those that one had restored](curve-across-rollbacks.md)
- [Finishing a replacement that was cut off undid later orders](cut-off-replacement.md)
- [Shards whose writer was cut off were accepted](cut-off-shards.md)
- [Councils drifted into lists that could save but not restart](dead-witnesses.md)
- [A decimal comma multiplied a limit by ten](decimal-comma.md)
- [`order discard` just after `order give-up` did nothing](discard-just-after-give-up.md)
- [Text that a new key dropped was trained on again](dropped-text-returns.md)
- [Dropping text could leave nothing to train on](empty-mix.md)
- [The end of a large source was trained on four times as often](end-of-a-source.md)
- [The added end of text took a word's id](end-of-text-in-a-gap.md)
- [A resting node exited if it couldn't have its address when it woke](exit-on-waking.md)
- [An export of a run without text deleted `held-out.txt`](export-deletes-held-out-text.md)
- [An unquoted comma cut every text short](extra-empty-cell.md)
- [A member was told that it was banned, and a banned one that the run had stopped](falsely-banned.md)
- [The first comers stayed the witnesses](first-comers-as-witnesses.md)
- [The first trainer to reach a shard was believed about its tokens](first-to-reach-a-shard.md)
- [A forked child deleted its parent's `local_swarm`](forked-local-swarm.md)
- [One frozen parameter gave a trainer the wrong `SharedParameters`](frozen-shared-parameter.md)
- [Output to a full disk was taken for a closed pipe](full-disk-as-closed-pipe.md)
- [A GGUF put a space after each added word](gguf-added-words.md)
- [The GGUF of a run named `delphi3` didn't load](gguf-named-like-phi.md)
- [No GGUF export worked without symbolic links](gguf-without-links.md)
- [An order on the small side outranked a council that still saved](given-up-while-working.md)
- [`backward` took a gradient of the wrong shape](gradient-of-another-shape.md)
- [Restored parts learned from ruined ones](gradients-across-a-rollback.md)
- [An export's held-out text lost its documents when it was used again](held-out-text-used-again.md)
- [With two trainers, hosts got no credit](hosts-without-credit.md)
- [A run from a model of bytes lost its end of text](import-loses-end-of-text.md)
- [A linked key was replaced by a copy, and one with a byte order mark was called damaged](keys-as-people-keep-them.md)
- [A huge batch was refused only after the deadline](large-batch-refused-late.md)
- [The census of a large council never ended](large-census.md)
- [A reply of over 2 MiB was refused for ever](large-replies.md)
- [The last `SharedParameters` hardly learned](last-shared-parameters.md)
- [A leader with a hung or slow disk was never replaced](leaders-slow-disk.md)
- [`leave` waited for the next process, and missed a crash](leave-and-the-next-process.md)
- [A saved dataset was read with its old and cached shards](leftover-shards.md)
- [A node that went to rest answered nothing while a mirror was silent](life-waits-for-its-jobs.md)
- [A removal left the entry for starting at login](login-entry-spelling.md)
- [A lower disk limit deleted the last copies of text](lowered-limit-loses-text.md)
- [Downloads from a mirror never gave way to a game](mirror-ignores-games.md)
- [A mirror's redirect reached the volunteer's router](mirror-redirects-home.md)
- [A mirror that answered with a web page counted as working](mirror-with-a-web-page.md)
- [A member that missed `replace-key` couldn't return](missed-replacement.md)
- [`transformers` loaded a mix of two exports](mixed-exports.md)
- [`RemoteMoE` refused other float types than its gate's](moe-float-types.md)
- [A host that lost half of its rows was given more experts](more-experts-for-a-late-host.md)
- [A node whose folder had moved saved elsewhere, and said that it had handed over](moved-folder.md)
- [A table named `.txt` was trained on as prose, though its column was named](named-column.md)
- [A nearly spent cap stopped an owner dead, though a handover would fit](nearly-spent-cap.md)
- [A member that joined or restarted trained a finished run](newcomer-trained-a-finished-run.md)
- [`transformers` couldn't run a `nemotron_h` without attention](no-attention-block.md)
- [No order went back to a save that had turned up](no-way-back-to-a-save.md)
- [`generate` ignored `is_causal`](not-causal.md)
- [`transformers` couldn't run experts with 100 hidden units](odd-expert-sizes.md)
- [An ordered restart skipped the rules of an automatic one](ordered-restarts.md)
- [Commands through members that had been off undid confirmed orders](orders-through-stale-members.md)
- [Text that was safe was forgotten, and then lost](orphaned-text.md)
- [Another user of the computer could stop a node, or read from it](other-local-users.md)
- [A user's other weights in an export's folder were deleted, or loaded](other-weights-in-an-export.md)
- [`forward` raised `Moved` with no new owner](overtaken-answer.md)
- [A rollback that was overtaken said that the swarm went on from its snapshot](overtaken-rollback.md)
- [Nodes on the organiser's computer made it safe to leave](own-computer-counted.md)
- [A packed example that began with padding saw the one before it](packing-across-padding.md)
- [A founder whose port was taken once moved for good](port-lost-for-good.md)
- [`SharedParameters.pull` made a stale gradient fresh](pull-freshens-a-gradient.md)
- [Trainers in Python trained a paused run](python-trained-a-paused-run.md)
- [A lone founder's question stopped a job in the background](question-stops-a-job.md)
- [Text from a folder that `replace-key` made never went out](recovered-folder.md)
- [A refused node in the background ignored SIGTERM](refused-node-ignores-sigterm.md)
- [A removal that was called off came back](removal-came-back.md)
- [A resting node removed its files on an old confirmation](removal-on-an-old-word.md)
- [A folder without its settings was removed unasked](removal-without-settings.md)
- [A resent gradient that had been applied was called stale](resent-gradient-called-stale.md)
- [A witness that had just restarted was told that it had handed over](restarted-witness-leaves.md)
- [A resting node was sent gigabytes a month, and counted none](resting-node-is-dialled.md)
- [`snapshots` made a restored folder unusable](restored-folder-too-old.md)
- [`init` resumed without its pieces](resumed-without-pieces.md)
- [A rollback could keep text that was added later](rollback-keeps-later-mix.md)
- [The router was looked for only once](router-sought-once.md)
- [`rows_learned` counted rows that experts discard](rows-learned-counted-discarded-rows.md)
- [After a rollback, the ruined snapshot was marked as the best](ruined-snapshot-marked-best.md)
- [It was safe to leave with no text on the mirror](safe-with-an-empty-mirror.md)
- [A save was recorded on the receipts of holders that had been wiped](saves-on-old-receipts.md)
- [One wrong clock falsified the curve, or hid a divergence](scores-and-wrong-clocks.md)
- [A member that had just started scored a model that was half rolled back](scores-during-a-rollback.md)
- [A second derivative through `RemoteMoE` was wrong](second-derivative.md)
- [After a second header, the wrong column was trained on](second-header.md)
- [A second look at a failed batch raised `Closed`](second-look-at-a-batch.md)
- [Settings were reported as applied on a full disk, and then forgotten](settings-lost-on-a-full-disk.md)
- [Large `SharedParameters` never started](shared-parameters-never-start.md)
- [A run with room for few of its experts was never scored](short-run-never-scored.md)
- [Mirrors that never answered cost a run its text, tokenizer and scores](silent-mirrors.md)
- [Lost pieces couldn't be put back in a run of 16 sources](sixteen-sources.md)
- [A complete snapshot mixed the two sides of a rollback](snapshot-across-a-rollback.md)
- [A source's name reached terminals with its escape codes](source-name-escapes.md)
- [Spark's unfinished tasks were read](spark-leftovers.md)
- [The page went on showing what was no longer so](stale-page.md)
- [`status` hung with the node's disk](status-and-a-hung-disk.md)
- [Two stray quotes swallowed the rows between them](stray-quotes.md)
- [TensorBoard kept what a rollback had undone](tensorboard-kept-undone-points.md)
- [Test splits were trained on in three layouts](test-splits-trained-on.md)
- [The lab's cap stopped a host's arithmetic for minutes](the-labs-cap.md)
- [A census ignored the leader's own spare](the-leaders-own-spare.md)
- [A shared parameter that was listed twice never learned](tied-shared-parameter.md)
- [A tokenizer with a byte order mark was refused](tokenizer-with-a-mark.md)
- [`Trainer` resumed without its checkpoint's weights](trainer-resume.md)
- [`export` destroyed a model that was fine-tuned in place](tuned-in-place.md)
- [A backup of one node made `export --from-folders` sure of an old save](two-backups-of-one-node.md)
- [Two `init` or two `add-data` at once destroyed each other's work](two-commands-in-one-folder.md)
- [One key on two computers let both sides of a partition save](two-lives-of-one-key.md)
- [`generate` and `transformers` read different models from one folder](two-models-in-a-folder.md)
- [Two owners of one expert both took gradients](two-owners-took-gradients.md)
- [A member who was unbanned could invite others](unbanned-member-invites.md)
- [A wrong clock began a new month if too few members answered](unconfirmed-month.md)
- [A ban that was undone erased the member's credit](undone-ban-credit.md)
- [A download that ended in zeros was accepted](unfinished-downloads.md)
- [A copy that could not be read was written off](unreadable-copies-written-off.md)
- [A node exited if it couldn't read a council's file at its start](unreadable-council-files.md)
- [One key in two places went unreported if both had just started](unreported-duplicate.md)
- [Large calls, logits and held-out text passed the memory limit](unreserved-memory.md)
- [A node with a full disk exited at its first start after an upgrade](upgrade-on-a-full-disk.md)
- [`join --via` dropped a personal invite that had not been used yet](via-drops-a-pending-invite.md)
- [`status` advised `give-up` for a part that had spares](waiting-despite-spares.md)
- [Checks had been weakened, and `scripts/mutate` didn't run](weakened-checks.md)
- [Every place where custody deletes a file or writes off a copy](../where-copies-go.md)
- [`export --from-folders` renamed a backup's damaged files](export-renames-in-a-backup.md)
- [`extend` repeated the mix of a rollback that had been undone](half-of-an-undone-rollback.md)
- [A node with only the keys is taken for the holder of the originals](keys-taken-for-originals.md)
- [`load_export` refused a `nemotron_h` that `save_pretrained` wrote](load-export-after-saving.md)
- [A domain in `no_proxy` didn't cover its hosts](no-proxy-and-domains.md)
- [A leader could remove all voters but one](a-leader-and-one-voter.md)
- [A card that began to miscalculate was believed until the next check](card-between-checks.md)
- [Whoever copies the recovery key or a personal invite has it for good](copied-secrets.md)
- [The count of tokens fell, or stood still, while most experts were away](count-with-experts-away.md)
- [Undoing a rollback credited work twice](credit-across-rollbacks.md)
- [One member kept a dead host in the caches by which calls are routed](dead-host-in-caches.md)
- [An owner lost its steps though no heir had begun](deposed-owner-lost-steps.md)
- [DoRA gave NaN](dora.md)
- [A plain copy of the key outlasted `passphrase`](draft-of-the-key.md)
- [The graphics driver was under no limit](driver-under-no-limit.md)
- [A long text got an extra token every 32 KiB](extra-tokens.md)
- [An export from folders credited a banned member](folders-credit-the-banned.md)
- [`plan` forecast three times the whole `loom`'s real rate](forecast-too-high.md)
- [Held-out text was trained on at the edges of chunks](held-out-text-at-edges.md)
- [Parquet with a stretch of zeros lost rows](hole-in-parquet.md)
- [HTML's `</s>` ended a document](html-ends-a-document.md)
- [What no export can change in the stock `nemotron_h`](in-the-stock-class.md)
- [An input's gradient was of later weights](input-gradient-of-later-weights.md)
- [Joins were late through an overloaded relay](joins-through-a-full-relay.md)
- [Large inputs were blamed on an honest owner](large-inputs-blamed-the-owner.md)
- [The judges excused too much, and blamed the wrong things](lenient-judges.md)
- [`SharedParameters` learned nothing, and said nothing](lost-shared-gradients.md)
- [llama.cpp cuts Hindi, Thai and Tamil otherwise](marks-in-llama-cpp.md)
- [A `RemoteMoE` from the meta device had garbage in a buffer](moe-on-the-meta-device.md)
- [Steps went without the same hosts again and again](neglected-hosts.md)
- [Holders take noise of 30 times its size in a bias that is still small](noise-in-a-small-bias.md)
- [Python trainers began from different weights](other-initial-weights.md)
- [A run that overfits was stopped as diverged](overfitting-called-divergence.md)
- [Two `SharedParameters` were the same numbers](overlapping-shared-parameters.md)
- [A partial export wrote initial weights over the last copies](partial-export-over-a-whole-one.md)
- [Python trained on during a rollback](python-during-a-rollback.md)
- [An order after a restore revived what a rollback had undone](recalled-what-a-rollback-undid.md)
- [Replayed handshakes kept members from connecting](replayed-handshakes.md)
- [A standing rollback was applied to a part again](rollback-applied-again.md)
- [Python moved the routing biases unawares, and couldn't keep them](routing-biases-in-python.md)
- [A ruined snapshot was marked as the best](ruined-ancestor-was-best.md)
- [`safe_to_leave` was true while only the founder had an imported model](safe-before-the-import.md)
- [A sentence was taken for the header of a TSV](sentence-as-header.md)
- [One export's settings were used with another's weights](settings-of-another-export.md)
- [A newcomer dialled 280 hosts a second on any link](slow-dials.md)
- [A snapshot's copies stayed where they were first made](snapshot-copies-never-moved.md)
- [A table's wide title was refused, and its footer trained on](titles-and-footers.md)
- [Over 4,500 trainers pushed each other out of a host](trainers-push-each-other-out.md)
- [Two members trained on, and a snapshot of nothing was on five peers](two-members-trained-on.md)
- [`unban` seemed to let in a member whose delegate was banned](unban-under-a-banned-delegate.md)
- [Shared parameters without a gradient moved](unused-shared-parameters.md)
- [A user's settings were ignored or erased](users-settings-in-an-export.md)
- [UTF-8 that was appended to UTF-16 was trained on as nonsense](utf8-after-utf16.md)
- [Large saves reached new partners only by luck of timing](copies-stay-with-old-partners.md)
- [Two seeded tests passed by luck](tests-that-passed-by-luck.md)
- [`order recover --keep-newer` kept the older half](keep-newer-kept-the-older.md)
- [A closed connection's layer said to try later](a-closed-layer-was-unavailable.md)
- [No automatic snapshot was complete while a council had no save](a-council-with-no-save.md)
- [An old backup replaced a later GGUF file](a-gguf-had-no-versions.md)
- [A leader that stopped hearing some owners threw away their unsaved steps](a-half-deaf-leader.md)
- [A download waited a minute during a recovery](a-long-download.md)
- [The text was called safe on a mirror that no volunteer could reach](a-mirror-that-only-the-organiser-reached.md)
- [The page took 20.000 MB for 20](a-point-for-thousands.md)
- [An `order recover` that was cut off stopped its council](a-recovery-that-was-cut-off.md)
- [After an outage, old work waited 20 s longer for its save](a-repeated-attempt.md)
- [A swarm that came back from backups wrote over a later export](a-restored-swarm-wiped-an-export.md)
- [The organiser's node never got a chunk from a slow mirror](a-slow-mirror-gave-nothing.md)
- [`testData.jsonl` was trained on](a-split-in-camel-case.md)
- [A layer that had slept gave its tokens to other experts](a-woken-layer-used-other-experts.md)
- [A LoRA in an export's folder was ignored, and lost its base](an-adapter-in-an-export.md)
- [Cancel on a reloaded page didn't stop a removal](cancel-after-a-reload.md)
- [llama.cpp differs from three tokenizers in their corners](corners-of-tokenizers.md)
- [Returning members' old tables erased credit](credit-outvoted-after-a-restart.md)
- [The judge blamed the product in two seeds](judges-of-three-seeds.md)
- [A reader went on asking signers that had all gone](reader-asks-dead-signers.md)
- [`SharedParameters.step` refused accumulated batches, for no clear reason](step-refused-a-sum.md)
- [An owner lost its unsaved steps in a recovery, if it had missed the answer to its last save](steps-lost-in-a-recovery.md)
- [A model that was kept as the Python guide said had old experts](the-guide-kept-old-experts.md)
- [Threads that each run whole steps get PyTorch's error about in-place changes](threads-with-whole-steps.md)
- [Three members saved nothing for 130 s, once](three-that-saved-nothing.md)
- [A full-size expert stays unsaved for over 85 s when its holders crash](unsaved-around-a-crash.md)
- [A council's chain, and abandoned copies, grow without bound](what-grows-without-bound.md)
- [A closed console on Windows cost a node its unsaved steps](windows-console.md)
- [A lying leader can choose its council's witnesses](witnesses-of-a-liars-choice.md)
- [Beside a nearly full holder, some parts were never saved](refused-parts-never-had-a-turn.md)

## Of 1.0.0-rc.4

- [A model card claimed tokens that its weights never saw](a-card-claimed-later-tokens.md)
- [An outage left a false point on the curve](a-false-point-after-a-suspension.md)
- [A full fine-tune barred graphics cards](a-fine-tune-barred-cards.md)
- [An old reply hid a collapse of the uplink](an-old-reply-hid-a-collapse.md)
- [A VPN that came up cut a node off](a-vpn-took-the-route.md)
- [A wrong invite blocked the right one](a-wrong-invite-blocked-the-right-one.md)
- [Three pauses of 4 s cost a fifth of the credit](credit-lost-to-lagging-counts.md)
- [`order finish` raised the rate during the warm-up](finish-during-the-warm-up.md)
- [`plan` disagreed with `init`, and forecast less for more volunteers](plan-disagreed-with-init.md)
- [Each restart trained on the same text while the mirror was away](restarts-repeated-text.md)
- [Stale shards, missing shards and repeats went untold, and a full disk undid `init`](shards-and-repeats-untold.md)
- [Five small wrong answers to volunteers](small-wrong-words.md)
- [The board called sound members too slow](sound-members-called-too-slow.md)
- [A paused run had a speed, and a resumed one almost none](speeds-around-a-pause.md)

## Others

- [Estimates that rose past the link](estimates-past-the-link.md): a peer's queue was taken for a new route.
- [Late joins](late-joins.md): they were stuck, and not slow.
- [Stopping together](stopping-together.md): why `leave` waited for a minute.
- [Bugs from the simulator](bugs-from-the-simulator.md): every failure that it found.
- [A ban of half the witnesses stops all saving](a-ban-of-half-the-witnesses.md)
- [A crowd never got in through a slow founder](a-crowd-and-a-slow-founder.md)
- [A clock that was set right gave a fresh month](a-fresh-month-after-a-power-cut.md)
- [A newcomer that outlived its contacts hosted experts that no client found](a-host-that-nobody-finds.md)
- [A restart was reported as one key in two places](a-restart-taken-for-a-stolen-key.md)
- [A rollback for an earlier generation wiped the next one's saves](a-rollback-across-generations.md)
- [A row that was broken in two gave another column](a-row-broken-in-two.md)
- [A client on a narrow downlink reached few of the experts that it called](a-sweep-on-a-narrow-downlink.md)
- [A CSV that was cut off was accepted](a-table-that-was-cut-off.md)
- [One waiting part made a working council seem dead](a-waiting-part-hid-its-council.md)
- [An early backup wrote initial weights over a whole export](an-early-backup-wiped-an-export.md)
- [A node stopped backing off in the middle of a download](backing-off-lapsed.md)
- [`backward(inputs=...)` taught no expert](backward-with-chosen-inputs.md)
- [A member knew nothing of the councils that it doesn't serve](councils-that-a-member-does-not-serve.md)
- [A crash started a diverged run again](crash-resumed-a-diverged-run.md)
- [After `order recover` and a restart, members reported losses that didn't happen](false-losses-after-a-recovery.md)
- [`export --from-folders` took both halves of a split](folders-of-a-refused-generation.md)
- [Latecomers from a forgotten era outranked the council that worked](forgotten-higher-era.md)
- [A GGUF dropped a text's last space](gguf-dropped-a-last-space.md)
- [At a low rate, handovers undid all learning](handovers-at-a-low-rate.md)
- [An archive of an export has the held-out text](held-out-text-in-an-archive.md)
- [Joins were late during a rollback](joins-during-a-rollback.md)
- [A kept model chose other experts](kept-model-chose-other-experts.md)
- [A limit that was changed during a handover was ignored](limits-during-a-handover.md)
- [`live_experts()` was empty at first](live-experts-empty-at-first.md)
- [One lying voter could fork a council of any size](one-liar-forked-a-council.md)
- [One bad line of JSONL hid half of the rows](one-line-hid-many-rows.md)
- [Orders after a give-up lost saves and steps](orders-after-a-give-up.md)
- [`pull` kept shards that had been rolled back](pull-kept-rolled-back-shards.md)
- [A trainer's rate could wind down for no reason](rate-wound-down.md)
- [On Windows a rename was not made durable](renames-on-windows.md)
- [After a restore from backups, the newest key was called replaced](restored-members-and-the-new-key.md)
- [A founder or a replaced key could sign a rival council](rival-councils.md)
- [Some tables named `.txt` were read as prose](tables-named-txt-read-as-prose.md)
- [Test splits below `training_data` were trained on](test-splits-below-training.md)
- [The background node's log grew for ever, and couldn't be deleted](the-background-log.md)
- [The monitor ended on a full disk, and its files were private](the-monitors-files.md)
- [An honest Python trainer with other text was named, and its work dropped](trainer-with-other-text.md)
- [Transfers that began together overflowed a busy downlink](transfers-among-calls.md)
- [Two false scorers stopped a healthy run](two-false-scorers.md)
- [Claims that nobody can check](unproven-claims.md)
- [In a large swarm a leader could hide a snapshot's lost part](unsampled-snapshot-parts.md)
- [`leave`, `pause` and Ctrl-C kept quiet about what was at stake](what-leave-and-pause-said.md)

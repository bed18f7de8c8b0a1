# Journal

Why Hivemesh is built as it is. Each entry begins with one decision and its numbers, and goes on to the problem, the
options that lost, and our failures and wrong guesses. A design that lost is no longer in the tree, so its entry names
the commit that has it. An entry describes the code of its time; [the guides](../README.md#read-on) say what is so now.

## Read these first

1. [Muon on whitened inputs](whitened-muon.md): learning from gradients that come seconds late.
2. [Exact deltas](exact-deltas.md): keeping a trunk of 135M weights fresh over home links, and a bug that both our
   checkers missed.
3. [Councils](councils.md): Raft at round trips of a second, and why a failover doesn't wait for the lease.
4. [Witnesses](witnesses.md): one history, although disks go back in time and voters vanish.
5. [No timer gives up a save](waiting-for-holders.md): our worst bug, which 130,000 simulator seeds had missed.
6. [Lost packets](tail-loss.md): one parity packet against a 3 s deadline.
7. [Training the whole `loom`](the-whole-loom.md): 12B weights on 200 nodes, at a third of the rate that we forecast.
8. [Where the time goes](where-the-time-goes.md): at full size machines mostly wait, and a quarter of the bytes teach.

## How to read an entry

[The glossary](../docs/reference/glossary.md) has our few words, and [former names](former-names.md) has those of old commits. A
loss is held-out bits per byte, on the gcide dictionary unless another text is named. "Promise 1" to "promise 5" are
[those of the README](../README.md#what-it-promises). `tiny` is the small model and `loom` the full-size one.

| figures come from | which is |
| --- | --- |
| the study | the real model and optimizer in one thread, with a swarm's delays and no network |
| virtual time, the testbed or the simulator | the real node code in one process, where a seed replays exactly |
| the lab, or "real processes" | one process for each node, behind emulated home links; a run is *void* if the lab itself fell behind |
| the outside check | a black-box test that shares no code with the lab |
| the stand-in | the simulator with a toy that is padded to `loom`'s bytes and job times |
| the hollow model | the lab with all of `loom`'s peers, messages and bytes, whose arithmetic is only charged |
| the forecast | a model of the code's rules in Python, which the stand-in replaced |

| [scenario](../scenarios) | is |
| --- | --- |
| `home` | 64 nodes train `tiny` on home links, and six crash |
| `full-size`, `deep` | `loom`'s experts with 2 layers, and with all 16 |
| `modest`, `thousand` | hundreds of nodes with very little CPU, and 1,000 nodes |
| `hot`, `routers`, `split`, `night`, `hostile` | a storm of calls; NAT; partitions and power cuts; long absences; members who lie |

## Learning

- [Few, late steps](few-late-steps.md): the head's rate, and deltas that go where the loss is most sensitive.
- [Keeping the residual](keeping-the-residual.md): one version a turnaround, and deltas that lead.
- [The quick study](the-quick-study.md): what each of the swarm's taxes costs, and the designs that lost.
- [Groups of experts](groups-of-experts.md): two groups of 16, their bits, score and balance.
- [Sharing the bytes](sharing-the-bytes.md): rows, pushes and deltas, and relays that sum pushes.
- [Pushes among thousands](pushes-among-thousands.md): owners say what they can take, and nobody sums them.
- [The recipe at width](the-recipe-at-width.md): steadier steps, and what pushes, deltas and backward rounds are worth.
- [Drawing sequences evenly](drawing-evenly.md): whole contexts or a ring, and what fixed cuts cost a small model.
- [First weights that can copy](first-weights.md): a large gain that is off by default, because they aren't random.
- [The first optimizer](optimizer.md): SOAP, and learning rates given per round trip of a gradient.
- [Muon on whitened inputs](whitened-muon.md): what replaced SOAP, and a bias that oscillated.
- [One study](one-study.md): experts against a dense model, the swarm's delays, and forms that stock programs load.
- [Word tokens](word-tokens.md): which choices made on bytes hold with a tokenizer.
- [Rounds](rounds.md): several layers call their experts together.
- [Balancing](balancing.md): the routing bias that keeps experts' loads even.
- [Staying with calls](staying-with-calls.md): why trainers hold no copies of the experts.
- [A backward pass by hand](trunk-arithmetic.md): a third of the memory of autodiff.
- [Arithmetic on the processor](processor-arithmetic.md): 16-bit integers, straight from the stored weights.
- [Products in 8-bit integers](eight-bit-products.md): experts and the trunk, with the roofline for each instruction set.
- [A cheaper token](a-cheaper-token.md): a sampled head, fewer passes in the optimizer, and why calls gained nothing.
- [Calls in 32 bits are exact](exact-calls.md): floats for callers who ask for them.
- [The trunk on a graphics card](gpu.md): hand-written shaders, in a process that may crash.
- [On a real card](on-a-real-card.md): right at the first try, and limited by the processor's share.
- [A fast member's card](a-fast-members-card.md): dozens of steps wait on it, and hosts and the bound on influence set its rate.
- [Starting the stock form](starting-the-stock-form.md): first weights that made up for a missing bias and positions.
- [The stock architecture](stock-architecture.md): one transformer for two forms, and which is the default.
- [Counting tokens](counting-tokens.md): a learning-rate schedule with no central counter.
- [The held-out curve](the-held-out-curve.md): seven members at a time score the model.

## Training over slow links

- [One rate](one-rate.md): hosts say what they can take, and nobody waits for a late one.
- [Sums for groups](sums-for-groups.md): a row goes to a group once, and one sum comes back.
- [Trees for the trunk](trees-for-the-trunk.md): signed deltas reach trainers through relays, and why `tiny` still pulls.
- [Pushes without pulls](pushes-without-pulls.md): counters in place of tickets, and close steps share a push.
- [The first step](the-first-step.md): what a new trainer waited for.
- [Messages for groups](messages-for-groups.md): a design for packets that stand alone, and what will bind next.
- [Where a step's time goes](a-shorter-step.md): from 25 s to 16.
- [Sharing a node's cores](sharing-the-cores.md): a lane for each kind of arithmetic.
- [What compression costs](what-to-compress.md): activations at 1 to 4 bits, and gradients at a low rank.
- [Trunk exchange](trunk-exchange.md): pushed gradients, against top-k and local steps.
- [Exact deltas](exact-deltas.md): one set of weights for each version, exchanged at every step.
- [Low-rank deltas](low-rank-deltas.md): half the lag in the same bytes.
- [Richer pushes](richer-pushes.md): what each compression costs early in a run.
- [Shorter rounds](shorter-rounds.md): early pulls, and a budget that a few slow hosts don't cut.
- [The wire](the-wire.md): replies first, and parity only where it pays.
- [Step size](step-size.md): how a trainer sizes and spaces its steps without being told its link.
- [Stragglers](the-tail-of-a-round.md): how long a trainer waits, and a faster design that we didn't take.
- [Slow links](slow-links.md): a full downlink that nobody could see, and gains that didn't last.
- [The link's budget](link-budget.md): training takes what hosting and saves leave.
- [Overload](overload.md): refusing calls at the host, and at the client.

## Raft and ownership

- [Work follows capacity](work-follows-capacity.md): measured shares, in place of hosts that passed their experts round.
- [Roles by capacity](roles-by-capacity.md): links are tested before the first placement, and the narrowest only train.
- [Who hosts and who trains](who-hosts-and-who-trains.md): cores bind however the roles are divided, so groups stay evenly placed, and among thousands hosts stop training.
- [Heirs are holders](heirs-are-holders.md): a failover moves no checkpoint.
- [A group has one host](groups-have-one-host.md): how councils place groups without asking each other.
- [Moves that help](moves-that-help.md): why experts moved in circles, and what made failover's tail.
- [Handovers that keep learning](handovers-that-keep-learning.md): one expert at a time, and moves for balance only when they pay.
- [Mass departures](mass-departures.md): a tide needs no order, and what one list of witnesses would give.
- [Owners that are only cut off](healed-partitions.md): none is deposed unless an heir could take over.
- [Deposing an owner, and confirming its heir](deposing-and-confirming.md): a roll call first, and no second mark.
- [Ordinary absences](ordinary-absences.md): nights, mass departures and leaders on thin links.
- [Councils](councils.md): how many Raft groups, on what library, and with what timeouts.
- [Keeping a majority](keeping-a-majority.md): replacing voters faster than they die.
- [Rejoining](rejoining.md): voters that come back with stale or empty disks.
- [Model checking](model-checking.md): every state of a small council whose voters forget, and the two bugs that it showed.
- [No council restarts on one disk](no-restart-on-one-disk.md): deleting forks and merges, for one confirmation by a lone founder.
- [Witnesses](witnesses.md): one way to restart a council, in place of reviews and censuses.
- [Checking the witnesses](checking-the-witnesses.md): a model check, real old folders, and the judges.
- [A second reading of custody](second-reading-of-custody.md): eight ways to fork or lose a save that the first witnesses had.
- [Why parts kept moving](why-parts-move.md): 300 changes of owner after two crashes.
- [Waking](waking.md): when an owner that slept may serve, and how an heir begins without a clock.
- [Placement](placement.md): where parts and their copies go.
- [Gathering](gathering.md): a run that waits until there is memory for it.

## Saving the model

- [Saving shards by their deltas](saving-shards-by-their-deltas.md): and why experts are saved no sooner.
- [Cheap saves](cheap-saves.md): large experts are rounded only as finely as they are saved.
- [Steady saves](steady-saves.md): large parts take turns, and the bytes that two minutes need.
- [A chain of holders](a-chain-of-holders.md): the owner uploads a delta once.
- [Lanes for saves](lanes-for-saves.md): each large part travels by itself, in what rows leave of a link.
- [Trickling snapshots](trickling-snapshots.md): further copies come slowly, and an erasure code by arithmetic.
- [Forgotten saves](forgotten-saves.md): telling a save that disks forgot from one that was never confirmed.
- [Saves](saves.md): deltas, and a square-root rule for when.
- [Waiting for holders](waiting-for-holders.md): no timer gives up a save.
- [Checkpoint format](checkpoint-format.md): a version names 8-bit weights.
- [Snapshots](snapshots.md): older states for one more copy, and a rollback that happens exactly once.
- [Snapshots by hash](snapshots-by-hash.md): a name that never gives other weights, and age by running time.
- [Fetching checkpoints](fetching-checkpoints.md): an export that starved itself with hedged requests.
- [Large exports](large-exports.md): writing and scoring a model that is larger than memory.
- [Starting from an export](starting-from-an-export.md): restoring a backup, and exporting from a dead swarm.
- [Formats and upgrades](formats-and-upgrades.md): upgrading a swarm while it trains.

## Members who lie

- [One person, one key](one-person-one-key.md): personal invites, against Sybil attacks.
- [No shared secret](no-shared-secret.md): Raft with a leader that is not believed.
- [Bounded influence](bounded-influence.md): reversed gradients, and hosts that answer with noise.
- [Checking owners and holders](checking-owners.md): bounds on saves, spot checks and challenges.
- [Hostile input](hostile-input.md): well-formed messages that did harm.
- [Believing a copy](believing-a-copy.md): what a holder takes and drops, and what a census goes on from.
- [What one member could still do](one-member.md): a silent leader, a roving owner, a noisy host, a lone trainer, and a certificate chain that others refused.
- [New attacks](new-attacks.md): what a reader who had built none of the defences could still do.
- [Replacing the organiser's key](replacing-the-key.md): why the old key can't be the one to do it.

## The network

- [IPv6](ipv6.md): both families, and members who share none.
- [What symmetric NAT costs](cost-of-nat.md): relays' uplinks bound it.
- [The dead get cheap](cheap-dead.md): dialling them less and less.
- [Small packets](small-packets.md): fitting every path that carries 1,280 bytes.
- [Transport](transport.md): one engine over QUIC's state machines, for thousands of idle connections.
- [The engine's layers](engine-layers.md): splitting one large object, with the same replay before and after.
- [The pacer](pacer.md): finding the rate of a link that nobody tells us about.
- [Estimates that rose past the link](estimates-past-the-link.md): a peer's queue was taken for a new route.
- [Rounds of datagrams](rounds-of-datagrams.md): built, no better than streams, and removed.
- [Parity where it pays](parity-where-it-pays.md): none for saves and the trunk.
- [The network thread's time](the-network-threads-time.md): a third of what we had blamed on it.
- [Lost packets](tail-loss.md): parity, at a round trip of one second.
- [NAT](nat.md): hole punching and relays with no server.
- [A thousand hosts](a-thousand-hosts.md): meeting them quickly, the flows that they take, and what binds at 20,000.
- [Flows](flows.md): keeping within a small router's NAT table.
- [Backing off](backing-off.md): the household's games, calls and downloads come first.
- [Finding experts](finding-experts.md): keeping every trainer's view of the DHT fresh, cheaply.
- [Late joins](late-joins.md): they were stuck, and not slow.

## Nodes short of CPU

- [A starved node](a-starved-node.md): keeping a deadline with a small share of a core.
- [An overloaded leader](an-overloaded-leader.md): a founder that took its whole swarm for dead.
- [Low caps](low-caps.md): why a swarm collapsed under them.
- [The cost of a message](cost-of-a-message.md): fewer and fuller messages, and a slow start.
- [A thousand nodes](a-thousand-nodes.md): backing off once a step, and a swarm that stopped learning unseen.
- [Batching across callers](batching.md): eight rows cost no more than reading the expert's weights.

## Volunteers, organisers and researchers

- [Planning a run](planning-a-run.md): limits times a measured efficiency, what binds at 20,000, and a comparison with one graphics card.
- [Streaming a dataset](streaming-a-dataset.md): even drawing with no index, and fetching at most twice.
- [Growing a run](growing-a-run.md): how experts are copied onto a larger grid.
- [Chat tuning](chat-tuning.md): finding the assistant's turns in any template.
- [Building on an open model](building-on-an-open-model.md): it works, and LoRA learns more.
- [The command in the wheel](the-command-in-the-wheel.md): one install for both.
- [Upgrading early](upgrading-early.md): a folder that is left as it is until the swarm follows.
- [Stopping together](stopping-together.md): why `leave` waited for a minute.
- [Stopping a diverged run](stopping-a-diverged-run.md): with no vote, and past one liar.
- [Exports for stock programs](stock-exports.md): `transformers` with no remote code, and GGUF.
- [Generating](generating.md): a cache, and experts that are mapped.
- [Ordinary datasets](ordinary-datasets.md): more forms of file, and how many bad rows are too many.
- [One reader](one-reader.md): every command reads data alike, and refuses what it would misread.
- [Undoing a mix](undoing-a-mix.md): a rollback that leaves bad data behind.
- [What the page promises](what-the-page-promises.md): it says what has happened, and changes only what it was asked to.
- [Invites and founding](invites-and-founding.md): a restored backup that founded the run twice.
- [Sharing the corpus](corpus-sharing.md): text that outlives the founders, and when the organiser may leave.
- [Reading datasets](reading-datasets.md): 20 GB of parquet in 236 s.
- [Corpora of terabytes](large-corpora.md): mirrors, and a week's text read ahead.
- [Pausing](pausing-and-limits.md): why pausing is leaving.
- [Data caps](data-caps.md): why a capped node works one shift a day.
- [No terminal](no-terminal.md): a launcher, and a page that asks for the invite.
- [Credit](credit.md): everyone's work, estimated from samples and agreed by medians.
- [Python](python.md): a thin layer over the Rust client, timed against hivemind.

## How we test

- [The last checks of 1.0.0-rc.4](last-checks-of-rc4.md): seeds, stories, mutations, and what was not run.
- [An outside check of deltas and placement](outside-check-of-deltas-and-placement.md): no lost work, but rounded answers and slower failovers.
- [Rules lost in rewrites](rules-lost-in-rewrites.md): what a second reader put back.
- [A second reading](second-reading-of-the-speed-work.md) and [an outside check](outside-check-of-the-speed-work.md) of the speed work.
- [The test loop](the-test-loop.md): an incremental profile with overflow checks, and nextest.
- [The outside check of the witnesses](outside-check-of-witnesses.md), and [the strict check's earlier runs](strict-check-runs.md).
- [A second reading of routing](second-reading-of-routing.md): where the rules for slow hosts still fail.
- [The simulator](simulator.md): the real node code on virtual time.
- [Bugs from the simulator](bugs-from-the-simulator.md): every failure that it found.
- [The history and its checker](history-checker.md): what is recorded, and how the promises are read.
- [Link emulation](link-emulation.md): home links between 1,000 processes, without root.
- [Lab faults](lab-faults.md): pauses, power cuts and bad disks for real processes.
- [Void runs](void-runs.md): telling a slow lab from a slow swarm.
- [The outside check](outside-check.md): a black-box checker, and every run that it failed.
- [Strict again](strict-again.md): tests that had grown gentler, and three cases that no design can pass.
- [Checking the trust](checking-the-trust.md): the same checks, on councils that share no key.
- [Checking the release](checking-the-release.md): many more runs of the outside check, the three defects that they found, and a second reading of the tests that changed.
- [Tests that changed](tests-that-changed.md): a reading of those of 1.0.0-rc.2, which were not as strict, and what restoring them showed.
- [A day of churn](a-day-of-churn.md): ten councils through a night with half the swarm off, and whether anything grows.
- [Two hours of churn](two-hours-of-churn.md): the same question on real processes.
- [Following the guides](following-the-guides.md): what a new user met.
- [A new organiser's trial](a-new-organisers-trial.md): streaming, chats, growing and upgrades, from their guides.
- [A second reading of quick saves](second-reading-of-quick-saves.md): the tests that changed with lanes, handovers and cards, and one crash.
- [A second reading](second-reading-of-roles-and-rates.md) and [an outside check](outside-check-of-roles-and-rates.md) of roles and rates.
- [The outside check of 1.0.0-rc.3](outside-check-of-rc3.md)
- [Two thousand seeds of 1.0.0-rc.3](two-thousand-seeds-of-rc3.md): each failure, and its cause.

## The code

- [The layout](layout.md): folders, libraries and what was deleted.
- [One place for syncs, and one hook for faults](one-place-each.md): and what a second reading found.
- [Former names](former-names.md): for readers of old commits.

## Benchmarks

- [The whole `loom` with roles](the-loom-with-roles.md): a steadier rate, a worse worst host, and a loss that falls no sooner.
- [The whole `loom` with groups](the-loom-with-groups.md): its table, and two short runs before it.
- [The whole `loom` with quick saves](the-loom-with-quick-saves.md): the newest table, richer deltas, and lower rates.
- [Thousands at work](thousands-at-work.md): 1,000 hollow members, and 4,000 real ones.
- [An outside check of groups, trees and chains](outside-check-of-groups.md): no lost save, and an honest trainer named.
- [An outside check of lanes and gradual handovers](outside-check-of-quick-saves.md): no lost save or wrong sum, but late joins and late saves.
- [Where the time goes](where-the-time-goes.md): the whole `loom` of 1.0.0-rc.4, on 200 and on 4,000 members.
- [The hollow loom](the-hollow-loom.md): 200 real peers without the arithmetic, and how far to trust them.
- [Small swarms against 1.0.0-rc.4](small-swarms-against-rc4.md): in short runs, `home` reaches a loss 5% sooner, `hot` 14% sooner and `full-size` 2% later.
- [What the fixes of 1.0.0-rc.4 cost](cost-of-rc4.md): short runs of `home` and `full-size` reach a loss 5 and 10% later.
- [A quarter of the `loom`](a-quarter-of-the-loom.md): ten real runs, from 2.31 bits per byte in ten minutes to 1.98.
- [The whole `loom` again](the-whole-loom-again.md): 2.15 times as soon, at well under half the predicted rate.
- [The small scenarios' timing](timing-of-rc3.md) and [the last checks](last-checks-of-rc3.md) of 1.0.0-rc.3.
- [Four thousand members](four-thousand-members.md): simulated and real, and what binds beyond.
- [The stand-in](the-stand-in.md): a toy that shows the whole `loom`'s bottlenecks on one core.
- [The missing factor](the-missing-factor.md): why the real run made half of what its stand-in did.
- [The first speed work, on real processes](speed-first-batch.md): less processor, and no sooner.
- [The second, on bytes](speed-second-batch.md): half as many tokens again, and little sooner.
- [The baseline](baseline.md): the first whole version.
- [Earlier benchmarks](earlier-benchmarks.md): the figures that came next, with their misses.
- [The second round's benchmarks](second-round-benchmarks.md): every scenario, before and after.
- [The figures of 1.0.0-rc.1](figures-of-rc1.md): every scenario at full length, and that release's limits.
- [What the fixes cost](cost-of-the-fixes.md): 1.0.0-rc.2 against 1.0.0-rc.1.
- [The long checks of 1.0.0-rc.2](long-checks.md): 300 million tokens, the scenarios at full length, and the drills, with what was not run.
- [The forecast](the-forecast.md): predicting 4,000 volunteers, with every test that it failed.
- [Training the whole `loom`](the-whole-loom.md): 12B weights on 200 nodes.

## Bugs

One entry for each: how it showed, its cause, the fix, what that cost, and the test. [The ledger](ledger.md) says in one line how each stood at 1.0.0-rc.2, and [another entry](changes-of-rc2.md) what the fixes cost.

### The export differed from the trained model, or learned wrongly

- [Slow relays](bug-slow-relays.md): why the worst hosts lost rows; two causes are fixed, and a third is open.
- [The export routed differently from the trainers](bug-export-routing.md): and the biases drifted.
- [Trainers drop slow hosts' answers, and the export uses those experts](bug-slow-hosts-experts.md): open.
- [Hosts near the limit](bug-hosts-near-the-limit.md) and [behind relays](bug-relayed-hosts-rows.md): their experts learned from too few rows.
- [The export got worse in a calm run](bug-large-experts.md): experts outgrew the trainers' filter, and froze.
- [Gradients were applied over 32 versions late](bug-late-gradients.md): and what clearing the residual costs.
- [The head's bias sank for ever](bug-sinking-bias.md): it had no weight decay.
- [Biases at their limit](bug-biases-at-their-limit.md): where each expert had few rows, all of them rose.
- [A score moved the model](bug-score-moved-biases.md): why two tests of the commands failed now and then.
- [Rows of odd widths were not rotated](bug-odd-widths.md)
- [The count of tokens was wrong, and dipped](bug-count-of-tokens.md): with experts that wait for room, move or restart.
- [Held-out text was trained on](bug-held-out-trained-on.md)

### An owner's work was lost or went unsaved

- [Parts moved in calm runs, and a founder kept its parts](bug-needless-moves.md): busy processors looked like slow links.
- [The last ways to lose an owner's work](bug-last-ways-to-lose-work.md)
- [A holder that died with the leader](bug-holder-that-died-with-the-leader.md): it cost its owner 90 s of work.
- [`leave` and elections cut short the wait for held-back work](bug-held-back-waits.md)
- [An honest checkpoint was held back for ever, and nothing repaired the last save](bug-held-back-saves.md)
- [An owner of over 134 MB stopped saving](bug-large-owners.md)
- [Work that waited for a suspended council was dropped](bug-council-stood-still.md): its owner claimed time that the leader's clock had not seen.
- [A node near its monthly cap stopped without handing over](bug-handover-at-a-cap.md)
- [A handover that no holder took dropped its steps](bug-handover-without-holders.md): after 45 s, though its owner was alive and had them.
- [A part that stayed damaged](bug-damaged-for-good.md): its owner kept it unsaved, and an attack had been narrowed so that no seed showed it.
- [A handover gave up at once on holders that were silent for a moment](bug-silent-holders.md)
- [One absent holder](bug-one-absent-holder.md) and [seed 23](seed-23.md): a wrong test, and probably a wrong judge.
- [Repair waited for a failover](bug-repair-without-an-owner.md): holders now make spare copies.
- [Repair waited behind ordinary saves on a slow link](bug-slow-repair.md)
- [Disks filled up with copies that had been dropped](bug-full-of-dropped-copies.md)
- [Read errors](bug-read-errors.md): taken for corruption; also stopped nodes in a census, and a user's files.
- [Leaving](bug-leaving.md): `leave` said that a folder might go when it held the only copy.
- [Vouching unread](bug-vouching-unread.md): a holder told a leaver of copies that it had lost.
- [A holder never asked](bug-holder-never-asked.md): after the swarm had grown, or with a full list of members.

### Two histories, or versions that fell

- [Stale voters](bug-stale-voters.md): three or more undid saves, deleted their copies and reused versions.
- [A second council](bug-second-council.md): a founder's first disk split the run for good, and a lone founder never resumed.
- [A review or a census took a second council's copies for later saves](bug-second-councils-copies.md)
- [A council's only voter could start a second one, where no note stopped it](bug-sole-voters.md)
- [An organiser that was cut off lost saves by `order recover`](bug-recovered-alone.md)
- [A run that is founded twice](bug-founded-twice.md): why its first invite leads to either swarm.
- [Clients after a merge](bug-clients-after-a-merge.md): they took the true owners for impostors.
- [What a census forgot](bug-census-forgets.md): older copies, earlier losses, a run that had saved nothing, and why five restarted voters must wait.
- [A save that one member remembers](bug-one-members-memory.md): a review didn't wait for it, and a census came to believe a false one.
- [A give-up in a review](bug-give-up-in-a-review.md): it let a version fall, and stayed in force.
- [A give-up that found a later checkpoint](bug-give-up-finds-more.md): nobody warned, and the save's copies were dropped.
- [A forgotten give-up](bug-forgotten-give-up.md): its saves looked like a second council's.
- [A client saw a version fall](bug-versions-fall.md): downloads and `saved` didn't count as seen.
- [A download that was never confirmed](bug-unconfirmed-downloads.md): it didn't wait for what a review had adopted to be saved.

### Councils that stopped

- [A council destroyed its own majority](bug-council-removes-its-majority.md)
- [Four ways for a council never to elect or commit again](bug-councils-that-never-elect.md)
- [Councils that need an order](bug-councils-that-need-an-order.md): a founder's empty disk is mended, and a smaller quorum is not safe.
- [Short-lived leaders](bug-short-lived-leaders.md): none lasted for long enough to find its predecessors dead.
- [A council kept its one voter after a crowd had come while it waited for the organiser's folder](bug-learners-pile-up.md)
- [Members that left and came back were locked out](bug-skipped-certificates.md)
- [A refused certificate](bug-refused-certificate.md): its owner never noticed.
- [After `order recover`, a part stayed dead with no warning](bug-dead-part-after-recovery.md)
- [A recovered council did not believe the founder's import](bug-import-after-recovery.md)
- [A full disk counted as a restart](bug-full-disk-restart.md): a voter that had forgotten nothing came back unsure.
- [Owners stopped during a review](bug-owners-stop-in-a-review.md): an expert that waited longer than the others is served by nobody, and why that stays.
- [After a change of leader, `status` said that more members must join](bug-new-leaders-false-shortage.md)
- [No list of snapshots after a recovery](bug-reader-after-a-recovery.md): a reader that knew the leader never learned of its new generation.

### Snapshots and rollbacks

- [Snapshots expired, changed or lacked parts, with honest members](bug-snapshots-and-dates.md)
- [Clocks that were wrong together expired snapshots](bug-wrong-dates-together.md): and nobody challenged their copies.
- [Weekly snapshots piled up](bug-snapshots-pile-up.md): what the catalog had forgotten was taken for an outage.
- [A swarm that is off at night](bug-nights.md): the snapshots that stand in for its daily ones were not taken, or not kept.
- [A forgotten snapshot](bug-forgotten-snapshot.md): stale voters left it out of the list, and could take its id again.
- [A stray copy](bug-stray-copies.md): a council that had forgotten a snapshot inherited a copy that was never entered.
- [An outdated order](bug-outdated-order.md): `order snapshot` didn't notice a recovery, and a forgotten order was taken again.
- [A rollback without room](bug-rollback-without-room.md): parts that waited for room could never be exported.
- [An ordered snapshot without room](bug-ordered-snapshot-without-room.md): automatic ones took what was freed for it.
- [An import stalled when a snapshot fell due](bug-import-and-snapshot.md)

### Leaders and voters that lie

- [Two replicas](bug-two-replicas.md): together they can erase a council's parts.
- [A leader had every copy of a shard deleted](bug-dropped-for-no-save.md)
- [One member put a part beyond a rollback](bug-beyond-a-rollback.md)
- [A leader forged snapshots, and used up their room](bug-forged-snapshots.md)
- [A leader's last acts](bug-a-leaders-last-acts.md): more ways in which it could outlast its ban.
- [Unrepaired snapshots](bug-unrepaired-snapshots.md): a lying leader let their copies dwindle.
- [A leader that neglected parts led until it was banned](bug-neglected-parts.md): its followers now elect another, and accuse nobody.
- [Neglected snapshots](bug-neglected-snapshots.md): a lying leader had another council drop the last complete one.
- [A leader that recorded no saves was never accused](bug-ignored-saves.md)
- [A reader stayed with a deposed liar](bug-reader-stays-with-a-liar.md)

### Owners and trainers that lie

- [Liars that need recomputing](bug-needs-recomputing.md): the patient owner, and one of only two trainers. Both are open.
- [Crude noise was saved after a minute of unsaved training](bug-crude-noise.md)
- [A new leader believed any claim of time, and a young part any age](bug-claims-of-time.md)
- [An owner's false age or step outlived it](bug-what-an-heir-inherits.md)
- [An owner that saved nothing more](bug-unsaving-owner.md): it kept its parts until it was banned.
- [A shard's owner could stall training or frame trainers](bug-shard-owners.md): and newcomers believed any lender.
- [One trainer's flood made the others count for nothing](bug-floods.md): three estimates went by gradients, and not by members.
- [One member had honest members named for a week](bug-framed-members.md)
- [A slow trainer was accused](bug-slow-trainer-accused.md): stale gradients looked reversed.

### Abuse of the network

- [Gigabytes for a client, and stalled uploads](bug-memory-budget.md): what the net's budget missed.
- [Waiting handlers](bug-waiting-handlers.md): they took the memory budget, and QUIC's buffers were outside it.
- [Callers that lose their replies, and requests that never come](bug-lossy-callers.md): two cheap ways to take a node's link.
- [Reflection](bug-reflection.md): replies, relayed packets and a mirror's redirects went to any address.
- [False sleep](bug-false-sleep.md): one member's timestamps stopped every host.
- [A busy impostor](bug-busy-impostor.md): it hid an expert from new clients.
- [One member's records](bug-one-members-records.md): a hidden host, a full store, and a dead host that stays listed.
- [Late bans](bug-late-bans.md): a connected client never heard of them.
- [Pure clients](bug-pure-clients.md): seven things that were shared by key and not by member.
- [Banned keys and relays](bug-banned-keys-and-relays.md): they could take a relay's share and its places.

### Late calls, joins and lookups

- [Waits before the deadline](bug-waits-before-the-deadline.md): the pacer and `RemoteMoE` held calls before their 3 s began.
- [A suddenly starved node](bug-sudden-starvation.md): late calls, and where the limit lies.
- [Late joins through a flooded downlink](bug-late-joins-and-floods.md): also in a rollback, and links of 2 Mbps.
- [A reader on a slow link blamed the council](bug-slow-reader-blames-the-council.md): its own fetches kept the answer out.
- [A partial lookup](bug-partial-lookup.md): a node that held some of a key's records called them all.
- [Lookups that passed over a key's servers said that live experts had no host](bug-lookups-past-silent-servers.md)
- [Lookups left out live hosts](bug-lookups-left-out-live-hosts.md): a paused owner counted as dead, and a read after a sleep took 6 s.
- [Dead hosts in lookups](bug-dead-hosts-listed.md): on one member's word, or after a sleep.
- [Routers that filter by address](bug-address-filters.md): their nodes passed for open.
- [Unreachable hosts](bug-unreachable-hosts.md): false openness, deaf relays and new addresses.
- [A partition that never merged](bug-partition-never-merges.md): both sides had given up on each other.

### The text

- [Copies of the text](bug-text-copies.md): a holder that lies, a piece that stayed at three, and lost text that was added again.
- [Text](bug-text.md): lost after `add-data`, called safe on one disk, or never called safe.
- [False claims kept a piece of the text from being copied](bug-false-claims-of-text.md)
- [One false claim hid that a piece of the text was lost](bug-hidden-loss-of-text.md)
- [One member's pleas stopped the copying of the text](bug-pleas.md)

### Orders and keys

- [Orders that were reported as given were lost](bug-lost-orders.md)
- [An order that one member had taken](bug-order-taken-by-one.md): it was reported as given.
- [`replace-key` from a backup destroyed the key and left the thief in charge](bug-replace-key.md)
- [The issuer of a member that stayed only a moment was forgotten](bug-brief-members-issuer.md)
- [An order was refused just after `replace-key` was killed](bug-half-spread-replacement.md)
- [`passphrase` wrote the old key over the new one](bug-old-key-written-back.md)
- [A killed `init`](bug-cut-off-init.md): one that was cut off at its very end couldn't be repeated.

### Exports and Python

- [An export could be zeros, half replaced, or a mixture across a rollback](bug-exports.md)
- [After a power cut, an export replaced a good one with a file that had no header](bug-export-without-a-header.md)
- [An export without links](bug-swap-without-links.md): a kill during the swap left no model, on Windows and FAT.
- [The exported model ignored its arguments](bug-ignored-arguments.md): wrong losses and gradients in `transformers`.
- [`RemoteMoE` returned a wrong gradient, and other faults of the Python client](bug-python-gradients.md)
- [The example's loss jumped about](bug-example-loss.md): it lacked a norm.

### A volunteer's computer

- [A node that backed off by mistake stayed backed off](bug-backing-off-among-busy-peers.md): among busy peers.
- [A node forgot its limits, or stopped for a full disk or a missing key](bug-starting-and-resting.md)
- [Other users of a computer could read a key and delete a node](bug-other-users.md)
- [A clock that jumped ahead](bug-clock-ahead.md): it cleared the month's count of traffic.
- [The upload limit](bug-upload-limit.md): a node sent a little more than it was allowed.
- [A crash in the background](bug-background-crash.md): the node stayed down.
- [A half-written file](bug-half-written.md): it warned for good.
- [Memory under churn](bug-memory-under-churn.md): the heap counted for 72 minutes; the rise was the allocator's.

### Tests and judges

- [Blind judges](bug-blind-judges.md): what the simulator passed or never drew, and tests that trained on the project's own text.
- [Eleven tests that were loosened after a failure](bug-loosened-tests.md): which are right as they are, and how the others were restored.
- [Nine stories that failed on other seeds](bug-stories-on-other-seeds.md)
- [Two stranded councils got no order](bug-stranded-seeds.md): the simulator's judges missed a change of voters, and took a liar for a spare.
- [An unconfirmed heir](bug-unconfirmed-heir.md): the checker of joins took it for a running owner.
- [The judge of joins and experts that wait for room](bug-joins-to-waiting-experts.md): it called such a join late, though the expert had no owner.
- [Two tests of the commands could choose the same port](bug-ports-of-tests.md)
- [A full disk cost a run its report](bug-lost-report.md): the lab wrote the model first.

### Of 1.0.0-rc.3

- [After a census, `leave` let go of the last copy of a passed-over save](bug-a-census-forgot-abandoned-saves.md)
- [A holder deleted a confirmed save that it took for an unfinished attempt](bug-a-confirmed-save-taken-for-an-attempt.md)
- [A holder deleted the copies on a disk that had been away](bug-a-disk-that-was-away.md)
- [A folder joined another run, which deleted its saves](bug-a-folder-joined-another-run.md)
- [Parts stayed unrun for which only the leader had room](bug-a-leader-with-room.md)
- [A leaver that heard late reported a loss that never happened](bug-a-leaver-that-heard-late.md)
- [`leave` lost steps if nobody had room for its parts](bug-a-leaver-without-heirs.md)
- [A snapshot took the next save's room](bug-a-snapshot-took-the-next-saves-room.md)
- [A holder never reported a rotten copy that it had been sent twice](bug-a-tombstone-hid-a-loss.md)
- [`give-up --all` lost an earlier release's snapshot](bug-an-earlier-releases-snapshot-given-up.md)
- [`export --from-folders` gave a save that was never confirmed](bug-an-export-of-an-unconfirmed-save.md)
- [An old `order give-up` passed over a save in a later absence](bug-an-old-give-up.md)
- [After 17 blackouts, old ancestors were called abandoned](bug-ancestors-called-abandoned.md)
- [Attempts that were never saved filled a disk for good](bug-attempts-filled-a-disk.md)
- [No order could be given beside a banned node](bug-banned-local-node.md)
- [The best snapshot was deleted when the scores behind it stopped counting](bug-best-snapshot-forgotten.md)
- [Ctrl-S lifted the monthly cap](bug-blocked-terminal.md)
- [Calls were late on nodes that fell to a fiftieth of their processor](bug-calls-that-had-not-begun.md)
- [`RemoteMoE` gave wrong gradients under `torch.utils.checkpoint`](bug-checkpointed-moe.md)
- [Routing biases beyond the bound were clamped](bug-clamped-biases.md)
- [Members kept the count of tokens that a rollback had undone](bug-count-across-a-rollback.md)
- [A full disk made a node forget its month's traffic](bug-count-lost-on-a-full-disk.md)
- [The count of tokens was too low, or missing](bug-counts-too-low.md)
- [An export just after a blackout credited nobody](bug-credit-after-a-blackout.md)
- [An export from folders left the last members out of the credit](bug-credit-from-old-folders.md)
- [The curve kept points that a rollback had undone, and lost those that one had restored](bug-curve-across-rollbacks.md)
- [Finishing a replacement that was cut off undid later orders](bug-cut-off-replacement.md)
- [Shards whose writer was cut off were accepted](bug-cut-off-shards.md)
- [Councils drifted into lists that could save but not restart](bug-dead-witnesses.md)
- [A decimal comma multiplied a limit by ten](bug-decimal-comma.md)
- [`order discard` just after `order give-up` did nothing](bug-discard-just-after-give-up.md)
- [Text that a new key dropped was trained on again](bug-dropped-text-returns.md)
- [Dropping text could leave nothing to train on](bug-empty-mix.md)
- [The end of a large source was trained on four times as often](bug-end-of-a-source.md)
- [The added end of text took a word's id](bug-end-of-text-in-a-gap.md)
- [A resting node exited if it couldn't have its address when it woke](bug-exit-on-waking.md)
- [An export of a run without text deleted `held-out.txt`](bug-export-deletes-held-out-text.md)
- [An unquoted comma cut every text short](bug-extra-empty-cell.md)
- [A member was told that it was banned, and a banned one that the run had stopped](bug-falsely-banned.md)
- [The first comers stayed the witnesses](bug-first-comers-as-witnesses.md)
- [The first trainer to reach a shard was believed about its tokens](bug-first-to-reach-a-shard.md)
- [A forked child deleted its parent's `local_swarm`](bug-forked-local-swarm.md)
- [One frozen parameter gave a trainer the wrong `SharedParameters`](bug-frozen-shared-parameter.md)
- [Output to a full disk was taken for a closed pipe](bug-full-disk-as-closed-pipe.md)
- [A GGUF put a space after each added word](bug-gguf-added-words.md)
- [The GGUF of a run named `delphi3` didn't load](bug-gguf-named-like-phi.md)
- [No GGUF export worked without symbolic links](bug-gguf-without-links.md)
- [An order on the small side outranked a council that still saved](bug-given-up-while-working.md)
- [`backward` took a gradient of the wrong shape](bug-gradient-of-another-shape.md)
- [Restored parts learned from ruined ones](bug-gradients-across-a-rollback.md)
- [An export's held-out text lost its documents when it was used again](bug-held-out-text-used-again.md)
- [With two trainers, hosts got no credit](bug-hosts-without-credit.md)
- [A run from a model of bytes lost its end of text](bug-import-loses-end-of-text.md)
- [A linked key was replaced by a copy, and one with a byte order mark was called damaged](bug-keys-as-people-keep-them.md)
- [A huge batch was refused only after the deadline](bug-large-batch-refused-late.md)
- [The census of a large council never ended](bug-large-census.md)
- [A reply of over 2 MiB was refused for ever](bug-large-replies.md)
- [The last `SharedParameters` hardly learned](bug-last-shared-parameters.md)
- [A leader with a hung or slow disk was never replaced](bug-leaders-slow-disk.md)
- [`leave` waited for the next process, and missed a crash](bug-leave-and-the-next-process.md)
- [A saved dataset was read with its old and cached shards](bug-leftover-shards.md)
- [A node that went to rest answered nothing while a mirror was silent](bug-life-waits-for-its-jobs.md)
- [A removal left the entry for starting at login](bug-login-entry-spelling.md)
- [A lower disk limit deleted the last copies of text](bug-lowered-limit-loses-text.md)
- [Downloads from a mirror never gave way to a game](bug-mirror-ignores-games.md)
- [A mirror's redirect reached the volunteer's router](bug-mirror-redirects-home.md)
- [A mirror that answered with a web page counted as working](bug-mirror-with-a-web-page.md)
- [A member that missed `replace-key` couldn't return](bug-missed-replacement.md)
- [`transformers` loaded a mix of two exports](bug-mixed-exports.md)
- [`RemoteMoE` refused other float types than its gate's](bug-moe-float-types.md)
- [A host that lost half of its rows was given more experts](bug-more-experts-for-a-late-host.md)
- [A node whose folder had moved saved elsewhere, and said that it had handed over](bug-moved-folder.md)
- [A table named `.txt` was trained on as prose, though its column was named](bug-named-column.md)
- [A nearly spent cap stopped an owner dead, though a handover would fit](bug-nearly-spent-cap.md)
- [A member that joined or restarted trained a finished run](bug-newcomer-trained-a-finished-run.md)
- [`transformers` couldn't run a `nemotron_h` without attention](bug-no-attention-block.md)
- [No order went back to a save that had turned up](bug-no-way-back-to-a-save.md)
- [`generate` ignored `is_causal`](bug-not-causal.md)
- [`transformers` couldn't run experts with 100 hidden units](bug-odd-expert-sizes.md)
- [An ordered restart skipped the rules of an automatic one](bug-ordered-restarts.md)
- [Commands through members that had been off undid confirmed orders](bug-orders-through-stale-members.md)
- [Text that was safe was forgotten, and then lost](bug-orphaned-text.md)
- [Another user of the computer could stop a node, or read from it](bug-other-local-users.md)
- [A user's other weights in an export's folder were deleted, or loaded](bug-other-weights-in-an-export.md)
- [`forward` raised `Moved` with no new owner](bug-overtaken-answer.md)
- [A rollback that was overtaken said that the swarm went on from its snapshot](bug-overtaken-rollback.md)
- [Nodes on the organiser's computer made it safe to leave](bug-own-computer-counted.md)
- [A packed example that began with padding saw the one before it](bug-packing-across-padding.md)
- [A founder whose port was taken once moved for good](bug-port-lost-for-good.md)
- [`SharedParameters.pull` made a stale gradient fresh](bug-pull-freshens-a-gradient.md)
- [Trainers in Python trained a paused run](bug-python-trained-a-paused-run.md)
- [A lone founder's question stopped a job in the background](bug-question-stops-a-job.md)
- [Text from a folder that `replace-key` made never went out](bug-recovered-folder.md)
- [A refused node in the background ignored SIGTERM](bug-refused-node-ignores-sigterm.md)
- [A removal that was called off came back](bug-removal-came-back.md)
- [A resting node removed its files on an old confirmation](bug-removal-on-an-old-word.md)
- [A folder without its settings was removed unasked](bug-removal-without-settings.md)
- [A resent gradient that had been applied was called stale](bug-resent-gradient-called-stale.md)
- [A witness that had just restarted was told that it had handed over](bug-restarted-witness-leaves.md)
- [A resting node was sent gigabytes a month, and counted none](bug-resting-node-is-dialled.md)
- [`snapshots` made a restored folder unusable](bug-restored-folder-too-old.md)
- [`init` resumed without its pieces](bug-resumed-without-pieces.md)
- [A rollback could keep text that was added later](bug-rollback-keeps-later-mix.md)
- [The router was looked for only once](bug-router-sought-once.md)
- [`rows_learned` counted rows that experts discard](bug-rows-learned-counted-discarded-rows.md)
- [After a rollback, the ruined snapshot was marked as the best](bug-ruined-snapshot-marked-best.md)
- [It was safe to leave with no text on the mirror](bug-safe-with-an-empty-mirror.md)
- [A save was recorded on the receipts of holders that had been wiped](bug-saves-on-old-receipts.md)
- [One wrong clock falsified the curve, or hid a divergence](bug-scores-and-wrong-clocks.md)
- [A member that had just started scored a model that was half rolled back](bug-scores-during-a-rollback.md)
- [A second derivative through `RemoteMoE` was wrong](bug-second-derivative.md)
- [After a second header, the wrong column was trained on](bug-second-header.md)
- [A second look at a failed batch raised `Closed`](bug-second-look-at-a-batch.md)
- [Settings were reported as applied on a full disk, and then forgotten](bug-settings-lost-on-a-full-disk.md)
- [Large `SharedParameters` never started](bug-shared-parameters-never-start.md)
- [A run with room for few of its experts was never scored](bug-short-run-never-scored.md)
- [Mirrors that never answered cost a run its text, tokenizer and scores](bug-silent-mirrors.md)
- [Lost pieces couldn't be put back in a run of 16 sources](bug-sixteen-sources.md)
- [A complete snapshot mixed the two sides of a rollback](bug-snapshot-across-a-rollback.md)
- [A source's name reached terminals with its escape codes](bug-source-name-escapes.md)
- [Spark's unfinished tasks were read](bug-spark-leftovers.md)
- [The page went on showing what was no longer so](bug-stale-page.md)
- [`status` hung with the node's disk](bug-status-and-a-hung-disk.md)
- [Two stray quotes swallowed the rows between them](bug-stray-quotes.md)
- [TensorBoard kept what a rollback had undone](bug-tensorboard-kept-undone-points.md)
- [Test splits were trained on in three layouts](bug-test-splits-trained-on.md)
- [The lab's cap stopped a host's arithmetic for minutes](bug-the-labs-cap.md)
- [A census ignored the leader's own spare](bug-the-leaders-own-spare.md)
- [A shared parameter that was listed twice never learned](bug-tied-shared-parameter.md)
- [A tokenizer with a byte order mark was refused](bug-tokenizer-with-a-mark.md)
- [`Trainer` resumed without its checkpoint's weights](bug-trainer-resume.md)
- [`export` destroyed a model that was fine-tuned in place](bug-tuned-in-place.md)
- [A backup of one node made `export --from-folders` sure of an old save](bug-two-backups-of-one-node.md)
- [Two `init` or two `add-data` at once destroyed each other's work](bug-two-commands-in-one-folder.md)
- [One key on two computers let both sides of a partition save](bug-two-lives-of-one-key.md)
- [`generate` and `transformers` read different models from one folder](bug-two-models-in-a-folder.md)
- [Two owners of one expert both took gradients](bug-two-owners-took-gradients.md)
- [A member who was unbanned could invite others](bug-unbanned-member-invites.md)
- [A wrong clock began a new month if too few members answered](bug-unconfirmed-month.md)
- [A ban that was undone erased the member's credit](bug-undone-ban-credit.md)
- [A download that ended in zeros was accepted](bug-unfinished-downloads.md)
- [A copy that could not be read was written off](bug-unreadable-copies-written-off.md)
- [A node exited if it couldn't read a council's file at its start](bug-unreadable-council-files.md)
- [One key in two places went unreported if both had just started](bug-unreported-duplicate.md)
- [Large calls, logits and held-out text passed the memory limit](bug-unreserved-memory.md)
- [A node with a full disk exited at its first start after an upgrade](bug-upgrade-on-a-full-disk.md)
- [`join --via` dropped a personal invite that had not been used yet](bug-via-drops-a-pending-invite.md)
- [`status` advised `give-up` for a part that had spares](bug-waiting-despite-spares.md)
- [Checks had been weakened, and `scripts/mutate` didn't run](bug-weakened-checks.md)
- [Every place where custody deletes a file or writes off a copy](where-copies-go.md)
- [`export --from-folders` renamed a backup's damaged files](bug-export-renames-in-a-backup.md)
- [`extend` repeated the mix of a rollback that had been undone](bug-half-of-an-undone-rollback.md)
- [A node with only the keys is taken for the holder of the originals](bug-keys-taken-for-originals.md)
- [`load_export` refused a `nemotron_h` that `save_pretrained` wrote](bug-load-export-after-saving.md)
- [A domain in `no_proxy` didn't cover its hosts](bug-no-proxy-and-domains.md)
- [A leader could remove all voters but one](bug-a-leader-and-one-voter.md)
- [A card that began to miscalculate was believed until the next check](bug-card-between-checks.md)
- [Whoever copies the recovery key or a personal invite has it for good](bug-copied-secrets.md)
- [The count of tokens fell, or stood still, while most experts were away](bug-count-with-experts-away.md)
- [Undoing a rollback credited work twice](bug-credit-across-rollbacks.md)
- [One member kept a dead host in the caches by which calls are routed](bug-dead-host-in-caches.md)
- [An owner lost its steps though no heir had begun](bug-deposed-owner-lost-steps.md)
- [DoRA gave NaN](bug-dora.md)
- [A plain copy of the key outlasted `passphrase`](bug-draft-of-the-key.md)
- [The graphics driver was under no limit](bug-driver-under-no-limit.md)
- [A long text got an extra token every 32 KiB](bug-extra-tokens.md)
- [An export from folders credited a banned member](bug-folders-credit-the-banned.md)
- [`plan` forecast three times the whole `loom`'s real rate](bug-forecast-too-high.md)
- [Held-out text was trained on at the edges of chunks](bug-held-out-text-at-edges.md)
- [Parquet with a stretch of zeros lost rows](bug-hole-in-parquet.md)
- [HTML's `</s>` ended a document](bug-html-ends-a-document.md)
- [What no export can change in the stock `nemotron_h`](bug-in-the-stock-class.md)
- [An input's gradient was of later weights](bug-input-gradient-of-later-weights.md)
- [Joins were late through an overloaded relay](bug-joins-through-a-full-relay.md)
- [Large inputs were blamed on an honest owner](bug-large-inputs-blamed-the-owner.md)
- [The judges excused too much, and blamed the wrong things](bug-lenient-judges.md)
- [`SharedParameters` learned nothing, and said nothing](bug-lost-shared-gradients.md)
- [llama.cpp cuts Hindi, Thai and Tamil otherwise](bug-marks-in-llama-cpp.md)
- [A `RemoteMoE` from the meta device had garbage in a buffer](bug-moe-on-the-meta-device.md)
- [Steps went without the same hosts again and again](bug-neglected-hosts.md)
- [Holders take noise of 30 times its size in a bias that is still small](bug-noise-in-a-small-bias.md)
- [Python trainers began from different weights](bug-other-initial-weights.md)
- [A run that overfits was stopped as diverged](bug-overfitting-called-divergence.md)
- [Two `SharedParameters` were the same numbers](bug-overlapping-shared-parameters.md)
- [A partial export wrote initial weights over the last copies](bug-partial-export-over-a-whole-one.md)
- [Python trained on during a rollback](bug-python-during-a-rollback.md)
- [An order after a restore revived what a rollback had undone](bug-recalled-what-a-rollback-undid.md)
- [Replayed handshakes kept members from connecting](bug-replayed-handshakes.md)
- [A standing rollback was applied to a part again](bug-rollback-applied-again.md)
- [Python moved the routing biases unawares, and couldn't keep them](bug-routing-biases-in-python.md)
- [A ruined snapshot was marked as the best](bug-ruined-ancestor-was-best.md)
- [`safe_to_leave` was true while only the founder had an imported model](bug-safe-before-the-import.md)
- [A sentence was taken for the header of a TSV](bug-sentence-as-header.md)
- [One export's settings were used with another's weights](bug-settings-of-another-export.md)
- [A newcomer dialled 280 hosts a second on any link](bug-slow-dials.md)
- [A snapshot's copies stayed where they were first made](bug-snapshot-copies-never-moved.md)
- [A table's wide title was refused, and its footer trained on](bug-titles-and-footers.md)
- [Over 4,500 trainers pushed each other out of a host](bug-trainers-push-each-other-out.md)
- [Two members trained on, and a snapshot of nothing was on five peers](bug-two-members-trained-on.md)
- [`unban` seemed to let in a member whose delegate was banned](bug-unban-under-a-banned-delegate.md)
- [Shared parameters without a gradient moved](bug-unused-shared-parameters.md)
- [A user's settings were ignored or erased](bug-users-settings-in-an-export.md)
- [UTF-8 that was appended to UTF-16 was trained on as nonsense](bug-utf8-after-utf16.md)
- [Large saves reached new partners only by luck of timing](bug-copies-stay-with-old-partners.md)
- [Two seeded tests passed by luck](bug-tests-that-passed-by-luck.md)
- [`order recover --keep-newer` kept the older half](bug-keep-newer-kept-the-older.md)
- [A closed connection's layer said to try later](bug-a-closed-layer-was-unavailable.md)
- [No automatic snapshot was complete while a council had no save](bug-a-council-with-no-save.md)
- [An old backup replaced a later GGUF file](bug-a-gguf-had-no-versions.md)
- [A leader that stopped hearing some owners threw away their unsaved steps](bug-a-half-deaf-leader.md)
- [A download waited a minute during a recovery](bug-a-long-download.md)
- [The text was called safe on a mirror that no volunteer could reach](bug-a-mirror-that-only-the-organiser-reached.md)
- [The page took 20.000 MB for 20](bug-a-point-for-thousands.md)
- [An `order recover` that was cut off stopped its council](bug-a-recovery-that-was-cut-off.md)
- [After an outage, old work waited 20 s longer for its save](bug-a-repeated-attempt.md)
- [A swarm that came back from backups wrote over a later export](bug-a-restored-swarm-wiped-an-export.md)
- [The organiser's node never got a chunk from a slow mirror](bug-a-slow-mirror-gave-nothing.md)
- [`testData.jsonl` was trained on](bug-a-split-in-camel-case.md)
- [A layer that had slept gave its tokens to other experts](bug-a-woken-layer-used-other-experts.md)
- [A LoRA in an export's folder was ignored, and lost its base](bug-an-adapter-in-an-export.md)
- [Cancel on a reloaded page didn't stop a removal](bug-cancel-after-a-reload.md)
- [llama.cpp differs from three tokenizers in their corners](bug-corners-of-tokenizers.md)
- [Returning members' old tables erased credit](bug-credit-outvoted-after-a-restart.md)
- [The judge blamed the product in two seeds](bug-judges-of-three-seeds.md)
- [A reader went on asking signers that had all gone](bug-reader-asks-dead-signers.md)
- [`SharedParameters.step` refused accumulated batches, for no clear reason](bug-step-refused-a-sum.md)
- [An owner lost its unsaved steps in a recovery, if it had missed the answer to its last save](bug-steps-lost-in-a-recovery.md)
- [A model that was kept as the Python guide said had old experts](bug-the-guide-kept-old-experts.md)
- [Threads that each run whole steps get PyTorch's error about in-place changes](bug-threads-with-whole-steps.md)
- [Three members saved nothing for 130 s, once](bug-three-that-saved-nothing.md)
- [A full-size expert stays unsaved for over 85 s when its holders crash](bug-unsaved-around-a-crash.md)
- [A council's chain, and abandoned copies, grow without bound](bug-what-grows-without-bound.md)
- [A closed console on Windows cost a node its unsaved steps](bug-windows-console.md)
- [A lying leader can choose its council's witnesses](bug-witnesses-of-a-liars-choice.md)
- [Beside a nearly full holder, some parts were never saved](bug-refused-parts-never-had-a-turn.md)

### Of 1.0.0-rc.4

- [A model card claimed tokens that its weights never saw](bug-a-card-claimed-later-tokens.md)
- [An outage left a false point on the curve](bug-a-false-point-after-a-suspension.md)
- [A full fine-tune barred graphics cards](bug-a-fine-tune-barred-cards.md)
- [An old reply hid a collapse of the uplink](bug-an-old-reply-hid-a-collapse.md)
- [A VPN that came up cut a node off](bug-a-vpn-took-the-route.md)
- [A wrong invite blocked the right one](bug-a-wrong-invite-blocked-the-right-one.md)
- [Three pauses of 4 s cost a fifth of the credit](bug-credit-lost-to-lagging-counts.md)
- [`order finish` raised the rate during the warm-up](bug-finish-during-the-warm-up.md)
- [`plan` disagreed with `init`, and forecast less for more volunteers](bug-plan-disagreed-with-init.md)
- [Each restart trained on the same text while the mirror was away](bug-restarts-repeated-text.md)
- [Stale shards, missing shards and repeats went untold, and a full disk undid `init`](bug-shards-and-repeats-untold.md)
- [Five small wrong answers to volunteers](bug-small-wrong-words.md)
- [The board called sound members too slow](bug-sound-members-called-too-slow.md)
- [A paused run had a speed, and a resumed one almost none](bug-speeds-around-a-pause.md)

# Every entry

This is the whole journal by topic, except for [the bugs](bugs/README.md). [The front page](README.md) picks out the key decisions.

## Learning

- [Few, late steps](few-late-steps.md): the head's rate, and deltas that go where the loss is most sensitive.
- [Keeping the residual](keeping-the-residual.md): one version a turnaround, and deltas that lead.
- [The quick study](the-quick-study.md): what each of the swarm's taxes costs, and the designs that lost.
- [Groups of experts](groups-of-experts.md): two groups of 16, their bits, score and balance.
- [Sharing the bytes](sharing-the-bytes.md): rows, pushes and deltas, and relays that sum pushes.
- [Pushes among thousands](pushes-among-thousands.md): owners say what they can take, and nobody sums them.
- [The recipe at width](the-recipe-at-width.md): steadier steps, and what pushes, deltas and backward rounds are worth.
- [A token's worth](a-tokens-worth.md): today's design against a dense model, in a toy on a processor.
- [The head's rate](the-heads-rate.md): lowering it alone won in a shallow model, and not on real nodes.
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
- [A token in a real node](a-token-in-a-real-node.md): huge pages that are kept, and the small changes that gained nothing.
- [Hosts count what they do](hosts-count-what-they-do.md): the time that their batches take sets the rate that they allow.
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
- [A trainer that starves its own calls](a-starved-trainer.md): it slows down until it can finish them.
- [Sums for groups](sums-for-groups.md): a row goes to a group once, and one sum comes back.
- [Trees for the trunk](trees-for-the-trunk.md): signed deltas reach trainers through relays, and why `tiny` still pulls.
- [Why trainers fell off the trees](off-the-trees.md): four faults among 1,000 members, and what relays cost.
- [Pushes without pulls](pushes-without-pulls.md): counters in place of tickets, and close steps share a push.
- [The first step](the-first-step.md): what a new trainer waited for.
- [The silent start](the-silent-start.md): a crowd that swamped the founder, one late council, and what the last heirs wait for.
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
- [A slow holder](a-slow-holder.md): chains avoid it; holders chosen by load gained nothing.
- [Trickling snapshots](trickling-snapshots.md): further copies come slowly, and an erasure code by arithmetic.
- [Where copies go](where-copies-go.md): every place where custody deletes a file or writes off a copy.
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
- [Rounds of datagrams](rounds-of-datagrams.md): built, no better than streams, and removed.
- [Parity where it pays](parity-where-it-pays.md): none for saves and the trunk.
- [The network thread's time](the-network-threads-time.md): a third of what we had blamed on it.
- [Lost packets](tail-loss.md): parity, at a round trip of one second.
- [NAT](nat.md): hole punching and relays with no server.
- [A thousand hosts](a-thousand-hosts.md): meeting them quickly, the flows that they take, and what binds at 20,000.
- [Flows](flows.md): keeping within a small router's NAT table.
- [Backing off](backing-off.md): the household's games, calls and downloads come first.
- [Finding experts](finding-experts.md): keeping every trainer's view of the DHT fresh, cheaply.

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

- [The last seeds of 1.0.0-rc.5](the-last-seeds.md): a liar's false version that misled the checker, and a leader that left a part out.
- [New seeds on 1.0.0-rc.5](seeds-of-rc5.md): a damaged run file, and logs that were damaged long before a restart.
- [The last checks of 1.0.0-rc.4](last-checks-of-rc4.md): seeds, stories, mutations, and what was not run.
- [An outside check of deltas and placement](outside-check-of-deltas-and-placement.md): no lost work, but rounded answers and slower failovers.
- [Rules lost in rewrites](rules-lost-in-rewrites.md): what a second reader put back.
- [A second reading](second-reading-of-the-speed-work.md) and [an outside check](outside-check-of-the-speed-work.md) of the speed work.
- [The test loop](the-test-loop.md): an incremental profile with overflow checks, and nextest.
- [The outside check of the witnesses](outside-check-of-witnesses.md), and [the strict check's earlier runs](strict-check-runs.md).
- [A second reading of routing](second-reading-of-routing.md): where the rules for slow hosts still fail.
- [The simulator](simulator.md): the real node code on virtual time.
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
- [A second reading of the last changes](second-reading-of-the-last-changes.md): one weakened test, and kept memory under a lowered limit.
- [A second reading](second-reading-of-roles-and-rates.md) and [an outside check](outside-check-of-roles-and-rates.md) of roles and rates.
- [The outside check of 1.0.0-rc.3](outside-check-of-rc3.md)
- [Two thousand seeds of 1.0.0-rc.3](two-thousand-seeds-of-rc3.md): each failure, and its cause.

## The code

- [The layout](layout.md): folders, libraries and what was deleted.
- [One place for syncs, and one hook for faults](one-place-each.md): and what a second reading found.
- [A new reader's marks](a-new-readers-marks.md): the sentences that a newcomer couldn't follow, and why.
- [Former names](former-names.md): for readers of old commits.

## Benchmarks

- [The whole `loom` with roles](the-loom-with-roles.md): a steadier rate, a worse worst host, and a loss that falls no sooner.
- [The whole `loom` with groups](the-loom-with-groups.md): its table, and two short runs before it.
- [The whole `loom` with quick saves](the-loom-with-quick-saves.md): richer deltas, and lower rates.
- [The final runs of 1.0.0-rc.5](the-final-runs.md): the newest table, 4,000 members, and the eight scenarios.
- [Thousands at work](thousands-at-work.md): 1,000 hollow members, and 4,000 real ones.
- [An outside check of groups, trees and chains](outside-check-of-groups.md): no lost save, and an honest trainer named.
- [An outside check of lanes and gradual handovers](outside-check-of-quick-saves.md): no lost save or wrong sum, but late joins and late saves.
- [The outside check of 1.0.0-rc.5](outside-check-of-rc5.md): no lost save or wrong sum, even beside liars, but a false heir keeps experts closed for minutes.
- [Where the time goes](where-the-time-goes.md): the whole `loom` of 1.0.0-rc.4, on 200 and on 4,000 members.
- [The hollow loom](the-hollow-loom.md): 200 real peers without the arithmetic, and how far to trust them.
- [Small swarms against 1.0.0-rc.4](small-swarms-against-rc4.md): in short runs, `home` reaches a loss 8% sooner, `hot` 12% sooner and `full-size` as soon. `thousand` does worse on an overloaded machine.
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
- [The figures of 1.0.0-rc.3](figures-of-rc3.md): half of the `loom`, the small scenarios and the stand-in, with their commands.
- [The figures of 1.0.0-rc.1](figures-of-rc1.md): every scenario at full length, and that release's limits.
- [Every change of 1.0.0-rc.2](changes-of-rc2.md), and what each cost.
- [What the fixes cost](cost-of-the-fixes.md): 1.0.0-rc.2 against 1.0.0-rc.1.
- [The long checks of 1.0.0-rc.2](long-checks.md): 300 million tokens, the scenarios at full length, and the drills, with what was not run.
- [The forecast](the-forecast.md): predicting 4,000 volunteers, with every test that it failed.
- [Training the whole `loom`](the-whole-loom.md): 12B weights on 200 nodes.

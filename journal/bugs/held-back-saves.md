# An honest checkpoint was held back for ever, and nothing repaired the last save

**How it showed.** After `order rate 10`, `rate 1` and `pause`, every node had work unsaved for good, and machines that
died one at a time took 56 experts with them. Eighty steps from Python on features that were not centred did the same to
one expert. Its owner's other parts then went unsaved too, `leave` dropped its steps, and `status` said nothing.

**Causes.** The bound on a save's movement grew with steps and not with time. It allowed steps of 3 learning rates, where
whitening gives up to 5.8, and judged old work by today's rate. Repair was only ever a new save. A part that failed stayed
due, and no other was marked while one was. A holder refuses a whole bundle for one checkpoint.

**Fix.** [custody.md](../../docs/internals/custody.md#saves) and [suspects.md](../../docs/internals/suspects.md) have the rules. An urgent repair
sends the saved checkpoint, and fetches that again if memory has damaged it. Failures belong to parts and not to the
queue. What an owner may claim grows without end. We kept that growth in the claim, and out of `ModelSpec::movement`, so
that noise with a true age and rate is refused however long it waits.

Two things had to follow. Holders drop a failed attempt once a higher serial is saved, though its version is later. And a
repair doesn't use up the time that the leader has credited to the part.

**Tests.** `stories/unsaved.rs`; `a_save_is_copied_again_though_...` and `one_part_that_cannot_be_saved_...` in
`stories/durability.rs`; `honest_training_can_always_be_saved_in_the_end`; `noise_is_refused_however_long_its_owner_has_waited`.

**Run again.** On eight real processes, 90 s after `rate 10`, `rate 1` and `pause`, no work was more than 10 s old unsaved.
All eight machines were then destroyed in turn, and no part was lost. We didn't run the cases from Python again.

**Cost.** The bound is 2.2 times as wide for a part that has been unsaved for a minute, and a lowered rate is believed for
10 more minutes. A part that is frozen for a handover and then held back takes no gradients until it passes.

**Tried against it.** A leader asks for no repair of a part that is to move, and the owner made up for that only when it held
the checkpoint back itself. When its holders refused it instead, as they do a rate that they never heard of, the last save
stayed short of copies. Such a part now sends its save again after each refusal, at the cost of a commit every few seconds:
`a_part_that_is_to_move_is_repaired_while_holders_refuse_its_newest_work`. Twenty random stories mixed held-back, damaged and
refused checkpoints with deaths, leaves, partitions and blackouts. No version had two hashes, and no save fell or was lost.

## A young expert that moves very far

**How it showed.** From Python, 80 honest steps on features that are not centred were made in seconds, and stayed unsaved for 90 s, 213 s and 332 s when the last save
had 16, 11 and 3 steps. All were kept in the end, and `leave` waited for them.

**The cause.** Such an expert has moved by seven times its size or more. A holder sees only the two checkpoints, so any bound that lets that through at once lets noise of that size through too.

**The fix.** The host keeps a *waypoint* each time that an expert's size doubles, until a later version is saved. An owner whose newest work is held back saves the latest waypoint that is within the bound,
and goes on from there. Holders and leaders check each as they do any save, so a liar can save nothing that it couldn't before.

**Tests.** `a_young_expert_that_has_grown_many_times_over_is_saved_within_85_s` has whole nodes. Its last step was saved after 147 s, and now after 20 s. The story beside it has the owner leave. Both fail without the fix.
With 600 steps, or an expert of 128 by 128, the last step was saved within 6 s of being made.
On real processes the two cases from Python now pass: the expert was saved after 32 s, and in the other `leave` returned within 23 s with every step.

**Cost.** A pass over an expert's weights at each step, and up to six checkpoints in memory between two saves. They count against the node's limit, and without room none is kept, so that the work waits as before.
Shards have no waypoints.

**Tried against it.** Just after a waypoint had been saved, we killed the owner, killed two holders, cut the owner off for 5 s, cut all power, and rolled back, each in a run of its own. No promise broke. Where the owner lived its last step was saved,
and otherwise the part went on from the waypoint (`faults_between_a_young_experts_waypoints_lose_no_save`). By reading, a node whose memory is full can't load another part until a save has freed its waypoints. That costs only time.

# A handover that no holder took dropped its steps

**How it showed.** An owner stopped a part for a handover, and its holders then refused it for five minutes. After 45 s it gave the part back, and the heir went on without its last three steps.
The owner was alive and had them.

**Cause.** Only a part that was held back was excused from that timer. But full disks and lost connections pass too. A part that had failed to be saved just before its handover was never given up.

**Fix.** Only a part whose checkpoints are damaged in memory is given back unsaved (`owner/save.rs`).

**Tests.** `a_handover_that_no_holder_takes_for_minutes_drops_no_steps` failed before. `leave` was never affected, and says to keep the folder:
`a_node_that_leaves_during_such_a_handover_keeps_its_steps_and_says_so` passes without the fix too.

**Cost.** Such a part answers forward calls, but learns nothing until three disks take it, or its owner stops. `status` names it after a minute.

## On a link under 1 Mbps

**Tried against it.** An owner of two experts of 2 MB was limited to 0.5 Mbps, the least that a volunteer may set, and was asked to hand them over while they trained. After 40 minutes both were still frozen.

**Cause.** A transfer was given up if it got under 1 Mbps, and each attempt begins from nothing. Before the fix above, such a part was given back after 45 s, without its last steps.

**Fix** (`owner/replicate.rs`). On a link that is rated slow, each attempt gets twice the time of the one that failed, up to 16 times the first. Other links are as they were.

**Test.** `a_handover_ends_with_every_step_on_a_link_of_half_a_megabit_or_less` failed before. The handover now takes 188 s at that limit, and 334 s on a link of 0.3 Mbps.

**Cost.** A holder that answers but never stores can keep a slow node's batch waiting for longer. An ordinary batch still gives way to a repair.

**Tried against that.** The slow owner's parts lost no step at 0.8, 0.5 and 0.1 Mbps, with a downlink as slow, or at 0.3 Mbps when a holder died or restarted in the middle.
At 0.1 Mbps the handover took 50 minutes, since the shorter attempts come first. A `leave` at 0.5 Mbps gave up, and rightly said that two parts were unsaved and that the folder was needed.

After ten minutes of training at 0.5 Mbps, the limit was lifted, or a member died, or two members' syncs took 3 s. On three seeds the slow owner's parts lost no step. Their next saves came within 18 s in the first case, and after 5 to 11 minutes in the others.

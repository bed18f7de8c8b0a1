# A handover that no holder took dropped its steps

**How it showed.** An owner stopped a part for a handover, and its holders then refused it for five minutes. After 45 s it gave the part back, and the heir went on without its last three steps.
The owner was alive and had them.

**Cause.** Only a part that was held back was excused from that timer. But full disks and lost connections pass too. A part that had failed to be saved just before its handover was never given up.

**Fix.** Only a part whose checkpoints are damaged in memory is given back unsaved (`owner/save.rs`).

**Tests.** `a_handover_that_no_holder_takes_for_minutes_drops_no_steps` failed before. `leave` was never affected, and says to keep the folder:
`a_node_that_leaves_during_such_a_handover_keeps_its_steps_and_says_so` passes without the fix too.

**Cost.** Such a part answers forward calls, but learns nothing until three disks take it, or its owner stops. `status` names it after a minute.

Nobody else has yet tried to break this fix.

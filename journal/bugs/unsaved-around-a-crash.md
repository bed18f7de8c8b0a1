# A full-size expert stays unsaved for over 85 s when its holders crash

**Who found it.** [A run of `full-size`](../long-checks.md), in which work stayed unsaved for up to 106 s. Since [large parts take turns](../steady-saves.md), its test passes on all three seeds. Why was not traced, and
[a host of many experts still waits](../a-chain-of-holders.md#left-to-do).

**Cause, by reading.** Saves are spaced so that work is 85 s old when one ends. After a crash the last save is first copied again, whole, and the next waits for that.

**Test.** `a_full_size_expert_is_saved_within_85_s_though_two_holders_crash`, in the stand-in.

**Attempts.** Eight toy members stood in for 128, with one expert each, and two holders crashed. These are the runs in which a part stalled:

| | uplinks of 10 to 50 Mbps | of 10 to 15 Mbps |
| --- | --- | --- |
| as it is | 4 of 6 | 3 of 3 |
| saves are spaced to leave 25 s for a repair | 1 of 6 | 2 of 3 |
| the first repair sends a new checkpoint, if work is 30 s old | 1 of 2 | not run |

Neither was kept. The first costs more saves in every run, and gives way where saves would take over a tenth of a node's time. The second leaves a save short of copies for longer.

# Calls were late on nodes that fell to a fiftieth of their processor

**Who found it.** The tester of whole scenarios, at the start of the round.

**How it showed.** In `modest` with seed 9127, 581 calls were late, by up to 0.91 s. Those that were traced began 0.4 to 1.5 s after their node was slowed, and ended as `starved` or `timeout`.

**Two causes** were found by reading, and each was then shown on virtual time, at 0.02 of a core under a cap of 0.08. The run's history was not at hand, so we don't know how many of the 581 each explains.

1. **A call that had yet to begin had no deadline.** Its time runs from when it is asked for, but the thread learned of that only in the call's first turn, or in a round after it had let the overdue go first.
   Until then nothing yielded to it. Behind 78 ms of other tasks' work, a call took 3.93 s. Such a call ends as `starved`, so this explains no late `timeout`.
2. **One long turn.** A call is given up at 2.6 s, and at that speed the 0.4 s that remain are 8 ms of work. A turn of 20 ms made a call take 3.40 s.

The cap and the slowdown don't multiply: time that a slowed thread sleeps counts toward its cap.

**Such turns do occur.** We timed every turn by its thread's clock in `modest`, cut down to 36 nodes, 256 experts and 75 s, on a crowded machine. Twenty-five took over 8 ms.

| task | turns over 8 ms | the longest |
| --- | --- | --- |
| the network's driver | 7 | 22 ms |
| a request's handler | 12 | 15 ms |
| renewing a shard's reference | 1 | 12 ms |
| a host's stepping | 2 | 11 ms |
| the DHT's upkeep, a trainer's step, a save | 1 each | 9 ms |

**The fix** is for the first cause. Once an urgent task has waited 0.8 s for either of those turns, all ordinary tasks yield to it.

**The tests.** `a_call_that_is_asked_for_behind_seconds_of_other_work_ends_in_time` and `a_task_that_has_let_an_overdue_one_go_first_soon_has_its_turn` both took 3.93 s without it.
The small run above had the fix, and slowed a third of its nodes for 10 s. Its slowest call took 2.77 s. It was not run without the fix, and **the whole of `modest` was not run.** The late calls once seen in `home` and `deep` remain untraced.

**The cost.** Each message adds and removes up to three entries in an ordered set. That wasn't measured.

## One long turn

**The cause.** A thread with little to do shows no lag, however slow it is. So it had no warning before a long turn.

**The fix** (`world/src/slowdown.rs`). While a call has under 2 s left, the thread measures how much longer its work takes than the processor time that it gets, up to a hundred times a second.
Calls are given up sooner by what a turn of 25 ms would then take, less 0.3 s. That is nothing down to a twelfth of a core, and 0.95 s at a fiftieth.
Ending calls from a thread of their own was rejected untried: the record would be in time, but a caller on the node's thread would get its result no sooner.

**The test.** `one_turn_of_20_ms_makes_no_call_late_at_a_fiftieth_of_a_core` was an expected failure, at 3.40 s. **Real processes are still late.** In one run of `modest --seed 9127`, 2,375 of 2.7 million calls took over 3 s, and the longest 5.0 s. The first began just as 30 hosts were starved. The cause is not traced.

**The cost.** Under a twelfth of a core, slow calls end as `starved` sooner. One stall of a thread that is nearly idle can have that effect for a second or two.

**What is left** is [the limit](bug-sudden-starvation.md): a thread that is stopped for 0.4 s with no warning, as when its processor is taken during the long turn itself.

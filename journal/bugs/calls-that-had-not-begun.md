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

**The test.** `one_turn_of_20_ms_makes_no_call_late_at_a_fiftieth_of_a_core` was an expected failure, at 3.40 s. Real processes were still late, for the reasons under [a large round](#a-large-round).

**The cost.** Under a twelfth of a core, slow calls end as `starved` sooner. One stall of a thread that is nearly idle can have that effect for a second or two.

## A large round

**How it showed.** After both fixes, 2,375 of 2.7 million calls in `modest --seed 9127` took over 3 s, and the longest 5.0 s. The first were one round of a starved trainer, whose messages ended one after another.

**The causes.** We logged every turn of the starved threads, among 100 nodes on a crowded machine.

1. **Giving up is work too.** A trainer's round has a message for each host. Ending one took 0.1 to 0.2 ms on a starved thread, five times what it usually does, probably because its caches are cold at every turn.
   For 300 hosts at a fiftieth of a core that is about 2 s, and the margin allowed only for one turn.
2. **Messages that began too late waited for each other.** Each named its deadline, was at once overdue, and had all the others yield to it. In the test, 280 messages took 39,620 turns.
3. **The thread learned its speed late.** It measured nothing in a call's first 0.6 s, and a sample counted only once the whole queue had had a turn.

**The fix.** Calls are given up sooner by the time that the thread would take to end all of them. If that is 2 s or more, no further message is sent. One whose time is already up ends in its first turn.
With 64 messages or more the thread measures its speed at once, and a sample counts while it lasts.

**The tests.** `a_round_of_hundreds_of_messages_ends_in_time_on_a_thread_that_has_just_been_starved` took 3.52 s without the fix, and `messages_whose_time_is_up_before_they_begin_end_in_one_turn_each` failed too.

On real processes we ran `modest` with 90 nodes, 27 of them trainers, and starved 35% of them for 10 s, six times. There was one run each, and the machine was so crowded that both were void.

| | late calls | the longest | `starved` |
| --- | --- | --- | --- |
| without the fix | 2,009 | 10.1 s | 32.8% |
| with it | 0 | 2.75 s | 32.0% |

With all 300 nodes, [855 calls were still late](../last-checks-of-rc4.md), by at most 0.03 s.

**The cost.** A slow node with many messages in flight gives up its slowest calls sooner. At a twelfth of a core, with 300 in flight, that is 0.66 s. A healthy thread is not affected.

**What is left** is [the limit](sudden-starvation.md): a thread that has over 0.4 s of work left when its processor is taken with no warning. That may be one long turn, or some 60 messages that are all in their last second.

# Calls were late when their node was suddenly starved

**How it showed.** In the lab, the six busiest hosts of a training swarm were slowed to 0.02, 0.01 and 0.005 of a core, for 10 s each. We timed every turn of their threads.

**Causes.**

- Lag was seen only when a new task got its first turn. As the fault began that took over a second, in which no call was given up early.
- Giving up a thousand calls took 10 to 20 ms of work, which was 1 to 2.6 s. Most of it seems to have been the history's one write for each call.
- Other tasks yielded to the overdue ones only once, and then ran between them. One node took 6.4 s to get through 67 messages.
- A message for many small experts was served in one turn, of up to 11 ms.

**Fix.** The oldest task that has yet to start counts as lag while it waits. Other tasks yield until none is overdue. A message's calls are recorded in one write. A host gives way after
each millisecond of arithmetic on the network's thread.

| late calls, of about 600,000; 16 nodes on three busy cores, one run each, both void | 0.02 of a core | 0.01 | 0.005 |
| --- | --- | --- | --- |
| before | 0, but up to 3.00 s | 1,774, up to 4.7 s | 1,613, up to 6.8 s |
| after | 0, under 2.75 s | 0, up to 2.93 s | 887, up to 4.9 s |

**Tests.** `a_message_for_many_small_experts_makes_no_call_of_their_starved_host_late` had a call of 3.19 s, and
`a_node_that_is_suddenly_starved_behind_many_running_tasks_begins_early_to_give_up_its_calls` one of 3.32 s.

**Where the limit lies.** ([Longer turns](calls-that-had-not-begun.md) were measured later.) A call is given up at 2.6 s. So it is in time if its thread, from then on, gets through the turn that it is in and the calls that are due
within 0.4 s. That is about 4 ms of work on a busy node, which is the hundredth of a core above. A node that has had warning gives up as much as 2 s sooner. A Python thread stops waiting by itself at 2.8 s, so it needs
only to be run, and to get the interpreter, within 0.2 s. `a_call_is_in_time_whenever_its_thread_is_stopped_for_a_third_of_a_second` tests one side of the limit, and a `known_bug_` test the other.

On real processes, a Python caller at nice 19 shared a busy core with 1, 3 and 8 busy programs. Before, 0 of 490, 4 of 307 and 14 of 252 of its calls were late. After, on a more crowded machine, 0 of 376, 1 of 308 (3.06 s) and 8 of 227 were,
and with eight its whole process once stood still for 20 s. So there too the limit is about a hundredth of a core.

**No fix is possible beyond it.** A thread that is stopped from before a call is given up until after its 3 s can't return in time. Giving up sooner only moves the limit, and 2.6 s is what
a round trip of a second needs for one resend.

**Cost.** A starved node gives more calls up as `starved`: 25,900 against 20,900 in those runs, with 4,100 fewer timeouts.

**Tried against it.** By reading only. Overdue calls can't starve Raft, leases or saves: each ends in its next turn, and what would ask for a new one yields too.

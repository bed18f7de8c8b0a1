# Steps went without the same hosts again and again

**Found by** a reading of the project's records.

**How it showed.** Experts behind a downlink of 11 Mbps learned from 40% of their rows, and those of a slow host that nobody had room to relieve from 9 to 23%. The export uses them all.

**The cause.** A round dropped whoever was late, however often. Every remedy took load off the host, by its biases or by moving its experts, and none worked soon or without room.
A gradient that timed out was not sent again either.

**The fix.** Trainers go no faster than the experts that they choose can learn.

- A trainer may go without a host in 8% of its rounds. Beyond that the step waits for it, for up to 20 s, and makes failed calls again. The host is still told that it was late, so it still sheds load.
- Meanwhile no new step begins, which lets a flooded link drain.
- A gradient that is refused or lost is sent again, up to five times.
- A trainer begins with one step in flight, and may have one more for each that has ended.

Each figure is from one run of the stand-in, with `docs/results/stand-in-bench.json`. The last two rows were run before the slow start was added.

| swarm | the worst host learned from, before and after | useful tokens/s |
| --- | --- | --- |
| 48, of which a sixth have a downlink of 11 Mbps, for 130 s | 40%, 87% | 5,890, 5,038 |
| 320 on home links, for 50 s | 55%, 62% | 17,521, 15,470 |
| the same for 150 s | 73%, 82% | 27,093, 23,840 |
| 200 on home links, for 300 s | 75%, 91% | 14,093, 14,215 |

**Tests.** `experts_on_a_narrow_downlink_learn_from_three_quarters_of_their_rows`, `a_slow_hosts_experts_learn_from_their_rows_though_nobody_has_room_for_them`, and those in `neglect.rs`.

**The cost.** Up to a seventh of the rate above. Beside hosts of 0.5 Mbps, the first minute trains a third as much, or less. A host can now be late on purpose, so hosts hold a trainer up for at most half of its time and a minute.
One that was waited for in vain is left alone for two minutes. Past those bounds, steps go without slow hosts as before.

## What was tried

- **Waiting for 8 s, while new steps went on.** The narrow downlink learned from 65%, since the load never fell.
- **Waiting for a shard's pull if the last step had missed it too.** The longest time in which a shard had no gradient from some trainer was 128 s with it and 129 s without, and 166 and 149 s among 200. We took it out.

## The first 50 s among hundreds

The worst host seemed to learn from three fifths of its rows. A trace of every call showed that steps had gone without 480 rows of 110,000. A step takes 15 to 30 s, and the rows of those under way at the end had counted as sent but not as learned.
`every_host_among_hundreds_learns_from_three_quarters_of_its_rows` now lets those steps finish, and checks that hosts were told of the rows that gates chose. The worst host learns from 90%.

## Still open

- **A slow host's first minute** (`known_bug_a_slow_hosts_experts_learn_from_their_rows_from_the_start`). Hosts of 0.5 Mbps now [find their speed](rows-learned-counted-discarded-rows.md#slow-trainers-trained-in-fits), and the others are sent three to seven times as many rows in that minute, on three seeds of four.
  But the slow hosts' own experts learned from 40 to 88%. Most of the rest are gradients that were refused while those experts were handed over, which takes seconds on such a link. In the worst case two trainers had waited for the host in vain, and then went without it.
  A trainer could ask the heir for a new ticket and send the gradient again. That needs the call's input to be kept, and the heir to count the staleness across the handover. It was not built.
- **A shard without one trainer's gradients** (`each_trainers_gradients_keep_reaching_every_shard_beside_a_narrow_downlink`, which passes since [one rate](../one-rate.md)). The narrow link is full of others' calls, so its own trainer has the least share, 8%.
  By our arithmetic that is a step in three minutes, and more would take its experts' rows.
  A trace bore that out: it took two steps in 130 s, and the second had tickets for only half of the shards. Capping the spacing of steps at 45 s left the longest gap at 127 s, and so did waiting for every pull as well. We kept neither.

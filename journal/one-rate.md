# One module sets a trainer's rate

**Decision.** Each host works out the swarm's rate that would fill it, and allows each trainer a max-min fair share. A trainer takes the
least of that and of what its own node has spare. A missed row sets no rate, and no step waits for a late host.
[rate.md](../docs/internals/rate.md) has the rules. **The aim of 130 tokens/s on 200 peers was not reached.**

## The problem

On 200 real members, rc.4 made 53 useful tokens/s each, and later 38, where links allow 316. A step took 21 s, of which 8 were spent waiting for
hosts that had been late before. Misses lowered each trainer's share of its link from 0.43 to 0.14, which cured nothing, since they came from a few narrow hosts.

## Why an allowance, and not a factor

This was argued, and only the winner was built. The first design had each host keep a factor, raise it while it has room and lower it while it is full. But only
the host at the quartile is ever heeded, so all other factors wind up or down without end, and a newcomer can't tell what rate a factor applies to.
RCP's absolute rate is fair to newcomers, and winds up in the same way.

So trainers state their rates in the very calls that load the host. The host then knows what rate made what load, and divides: it needs no memory of its
own answers, and no gain. In `rate/tests/fluid.rs`, 200 members with steps of 10 s fill their links within 40 s. Trainers that could send five times too much settle within 80 s,
latecomers get within 5% of the first ones' rate, and a fifth of the hosts can't move it.

## Measurements

All are single runs of seed 7201 in the simulator, so the shared machine doesn't change them. The stand-in is for 200 members of three cores, for 400 s, at a scale of 16.
**Only the second row has this change alone.** Placement by capacity, the pushes' residual and two mends of the link's estimates came in between the others.

| the stand-in, calm | tokens/s a member | step, s: median; p99 | the worst host learned from |
| --- | --- | --- | --- |
| rc.4 | 117 | 10.75; 20.5 | 93% |
| allowances and no waits, with links 85% full | 136 | 13; 22.5 | 82% |
| a better estimate of the uplink; the same at 75% | 135; 119 | 13; 22 and 11.25; 20.5 | 81%; 81% |
| at 85%, with placement by capacity and every packet counted | 135 | 12.25; 20 | 90% |
| a slow start, and the downlink at 70% | 126 | 11.5; 16.5 | 94% |
| a window, and giving way at once in both directions | 122 | 11; 15.5 | 94% |
| **giving way at once only on the downlink, and poor trainers stop sooner** | **125** | **11.25; 15.5** | **95%** |

At a scale of 8, rc.4 made 93, with steps of 11.5 and 30.5 s and a worst host of 92%. The row with the window made 103, with 10.5 and 17 s and 93%.
By the study's factors, 1.40 for twice the tokens and 1.30 for half the turnaround, the rows from 122 to 136 learn about equally fast. We took the one that loses fewest rows.

| with the code of the bold row | rc.4 | now | aim |
| --- | --- | --- | --- |
| one of 60 has round trips of 2 s, as a share of the calm rate | 65% | 91% | 90% |
| 8% of links dip to 5 to 10 Mbps, likewise | 46% | 80% | 80% |
| nine of 14 trainers are off for two minutes: the worst host learned from | 99% | 99.6% | |
| `hot`, calm, 16 nodes: tokens/s; saved bits a byte at 40 s | 13,348; 2.514 | 14,183; 2.521 | no later |

When the nine were off, each survivor made 4,170 useful tokens/s, against 3,077 before, where rc.4's made a twentieth. That is from the third row's code.
`home` ran once each, in turn, for 80 s with its crash (`3c0e3cf8`, seed 48271). It made 86,184 tokens/s against rc.4's 78,821, and reached 2.15 bits a byte after 58 s against 60.
Its worst host learned from 64% of its rows, against 94%. `full-size` was not run. The rules take 1106 lines and 44 constants, where rc.4's took 1,161 and 63, with the rounds and the step's size and without tests.

**On 200 hollow peers,** in two runs of 360 s that were both void for late packets, and so can't be compared closely:

| | tokens/s a member, from 120 s to the end | step, s | the worst host |
| --- | --- | --- | --- |
| rc.4 | 53, then 41 | | 82% |
| links at 85%, and no window | 93 to 81 | 15.5; 50 to 63 | 50% |
| the row with the window | 79 to 61 | 13; 20.5 | 65% |

In the first, rounds of trainers under 15 Mbps took 3.2 s. At a fixed rate, longer rounds put more steps in flight, which made them longer still. The window brought them to 1.6 s.
In the second, the bound on influence limited up to 39% of the steps: hosts with nothing to spare were the median trainers. That is why they now stop after a minute, which has not run on 200 peers.
**Neither run's worst host learned from three quarters of its rows.**

## What failed, and wrong guesses

- **That the slow start was needless.** Without it, three steps began before the first had shown its cost, and among 320 members a fifth of the rows timed out from 10 to 20 s.
- **Passing over a quarter of the rows,** and not of the hosts. Two slow hosts of five shed rows until they were passed over, and then learned from 22%. Counting hosts gave only 25%, so that was not the cause.
- **The cause was the round.** Among near hosts it ended after 300 ms, which a link of 0.5 Mbps never met, however few rows it had. Giving every host 1.15 s made it 65%.
  The rest was the uplink's count, which left out headers and acknowledgements: a full link read 70%.
- **An allowance of three medians,** which is the bound itself. Experts discarded 27% of the rows where most trainers are slow. At 2.4 medians that test passes.
- **The worst host among 320 members** learned from 50%, and from 56 to 75% after each of several changes to the rate. Leaving the downlink twice or three times the room that peers' requests take gave 59 and 57%, against 63%.
  Reserving room for a whole turnaround's delta, with a gentler refresh, gave 66%, against 64%. We kept that, since the old estimate was wrong, but it has shown no gain.
  The cause was placement. Members of 13 Mbps held nine to twelve experts, because the usual member was bound by its two cores, and their own rounds overflowed their downlinks. rc.4 had hidden that by waiting.
  A second seed, before that mend, had three hosts near 60% for their uplinks, which we didn't trace.

## Survivors of a blackout

A member's allowance of influence was renewed when half of the active members had been heard, or after 32 steps, and the dead count as active. Once a period is overdue, allowances are now renewed
at their usual pace, by the part's own steps. The medians stay as they were, so nobody gains by the others' silence. Forgetting the silent sooner would have let three liars become the median during any stall.

## Input gradients from near hosts, for the whole run

The rule used to end after 800 steps, which no benchmark reached. In a small study of 250 turnarounds and one seed, taking a random 40% of the input gradients was worth 0.96 of taking all, and makes a turnaround about
0.8 as long. So it stays. A long run, and a sample that is always the same, are untested.

## What it costs

- **A lone slow host that nobody can relieve** learns from about 70% of its rows (`known_bug_a_lone_slow_hosts_experts_learn_from_their_rows_though_nobody_has_room_for_them`).
  This is very likely a regression: rc.4 waited for such a host, though we didn't run this test on it. Heeding it would let any one host stop the swarm.
- Among 320 members, one seed of three had a live owner taken for dead (`no_part_moves_in_a_calm_run_on_home_links`). It had flooded its own downlink, which it rated at 3.6 times the truth.
  Giving such narrow members no shards either only made another owner seem dead, so we left that out.
- A round among near hosts waits 1.15 s for a dead one, where it waited 0.3.
- `a_large_expert_shrinks_while_steps_compute_it_from_an_old_save` needs about as long as its limit of 900 s. It failed on one seed of three in each of two builds.

The client's throttle stays, since it refuses a program's storm. So do instalments, which keep a large round within the deadline, and the counts of dropped rows, by which placement moves experts.

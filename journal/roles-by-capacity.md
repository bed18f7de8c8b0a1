# Roles by capacity

**Decision.** A node with large experts tests its link for 8 s when it starts. The first placement is then in proportion to the link that training leaves, up to what the processor can serve. A member with
about half of the usual share or less only trains, and copies go to downlinks that calls can't use ([the rules](../docs/internals/placement.md)). By itself this took the stand-in from 93 to 109 useful tokens/s a node.
It replaces [shares that were equal among home links](work-follows-capacity.md).

## The problem

Among 200 real members, those under 15 Mbps hosted 18 experts each, against 22 for the widest. They dropped a tenth of what arrived, and every round called them all. The old rule counted any share between a quarter and 3 as 1,
because no link was known until training had begun, and by then moves were dear.

## What the bytes say

This is arithmetic, from that run. A visit costs a host about 205 bytes of its fuller direction, with headers and parity, and about 350 µs with the optimizer. It costs a trainer as many bytes, and about 110 µs.

| | three cores | 10 Mbps | 22 Mbps, the median | 50 Mbps |
| --- | --- | --- | --- | --- |
| visits a second that a host could serve | 8,600 | 4,400 | 11,700 | 29,000 |

The mean member must serve 4,200 at 130 tokens/s. So **the processor binds on most members, and the link only on the narrowest.** Our first guess was to give the wide links most of the experts. That is what lost a third in an earlier trial:
hosting is the role with most arithmetic for each byte, and should be as even as the links allow. Hence:

- **Experts** follow the link less a trainer's needs (7.8 Mbps), and no further than the processor (13 Mbps more). About 170 of 200 host, and the widest half have 1.35 times the mean. With only 120 hosts they would have 1.7 times,
  and three cores would be full at about 150 tokens/s.
- **Shards** take no processor, so they follow the link alone, and use what the wide hosts' cores leave of it.
- **Copies** only arrive. Links' two directions differ by chance, and the mean member has 830 KB/s more down than its narrower direction lets calls use. Saves are 500.

The cut is a judgement. **Every run below had it at 0.4,** which is 13 Mbps. The worst hosts were then narrow members with a few experts, whose own training overflowed their downlinks in bursts.
So for experts it is now 0.55, which is 15 Mbps. About 150 then host, and the widest have 7% more. That was not measured.

## Knowing the links first

| option | verdict |
| --- | --- |
| Place evenly, and move once training has measured the links | A sixth of the model would move in the second minute, with its optimizers' state lost. Argued only. |
| Measure by the trainers' first fetch of the trunk | It comes after the placement, and shows only downlinks. Argued only. |
| **Exchange filler with the partners, as ordinary transfers** | Built. It needs nothing new of the network, and mostly fits in the 8 s for which a council already waits after an arrival. |

In the stand-in the first placement came at 17.5 s, and not at 14.0. Among 15 newcomers that test at once, on three seeds, the estimate of the narrower direction was this share of the truth 12 s after they came (25 links of up to 25 Mbps):

| partners; seconds | least | median | most |
| --- | --- | --- | --- |
| **7; 8** | 0.81 | 0.94 | 1.21 |
| 4; 8 | 0.53 | 0.95 | 1.21 |
| 4; 6 | 0.64 | 0.95 | 1.26 |

Wider links are found less well, and one of 49 Mbps was taken for 17. It then hosts less than it could, until the difference has lasted. Where processors set no bound, that once left a member of 40 Mbps with no experts,
in a story of eight. A test that goes on while its estimates rise might mend that, and would delay the start.

**What went wrong on the way.**

- **Estimates dip.** A member whose downlink is full takes the queue for its uplink's, and one such estimate fell to an eighth just after the placement. Filler also made bursts seem slow. Our first version believed both at once of a member
  with no parts. Now the test's best estimate sets the share, and bursts count against a tested member only if it is late.
- **Saves to a member that was testing crawled,** for 20 to 35 s, and a crowd's first copies came after 47 and 52 s where a test allows 40. We think that overflows lowered those connections' ceilings, and didn't confirm it. Large copies now go only to members that have
  finished, which gives 29 to 39 s on that test's seeds. With no filler at all it is 21 to 27.

## Results

The stand-in for 200, with 1.0.0-rc.4's rate control on both sides. Each figure is one run, on virtual time. The second column was measured before the two mends above.

| | 1.0.0-rc.4 | roles, and [heirs that are holders](heirs-are-holders.md) |
| --- | --- | --- |
| calm, `ballast = 8`, 400 s: useful tokens/s a node | 93.2 | **109** |
| a step's median; p99, s | 11.5; 30.5 | 11.5; 22 |
| the worst host's rows learned from | 91.6% | 93.0% |
| moves after the first placement | 15 | **0** |
| members that host no expert, of 25; the most experts on one | 0; 21 | 5; 29 |
| with a crash, `ballast = 16`, 620 s, seeds 7201; 7202 | 106; 75.2 | 114; 87.0 |
| all have 10 Mbps up and 300 down, 300 s: the rate; the worst host's rows | 44.0; 95.0% | **42.7; 89.5%** |

The last row is a small loss. Where all links are alike the test can only add its errors, and that is our guess of the cause. Heirs alone gave 107 and 73.8 with the crash, so the gain is the roles'. We didn't measure the three roles' rules apart. The stand-in flatters: its rates are about twice the real ones, and its messages cost little processor, which favours uneven loads.

### Among 200 hollow peers

One run of 360 s, with the new control of the rate and other changes too, so its 81 to 93 useful tokens/s a member (41 to 53 before) are not this change's alone. **It is void:** one of 15 machines delivered 2.4% of its packets late.

| by the narrower direction, Mbps | under 15 | 15 to 20 | 20 to 30 | over 30 |
| --- | --- | --- | --- | --- |
| experts; shards, at the end | 6; 1.3 | 19; 5 | 26; 7 | 27; 8 |
| cores busy, of 3 | 1.0 | 1.6 | 2.2 | 2.4 |
| bytes dropped at the downlink | 7.7% | 3.5% | 1.2% | 0.3% |

Half of the experts had owners after 33 s, and all after 49, against 30 and 46 on real members. The widest hosts' cores are nearly full, so fewer hosts would not do.
Narrow downlinks still overflow, with hardly any parts, so that is their own training.

**Two things are still wrong.** The worst host learned from only half of its rows. And 460 moves of experts were begun: 223 `late`, 87 `leaving`, 82 `starved`, 50 `uneven`, 11 `given_back` and 7 `slow`. Of shards there were
53 `uneven`, 36 `starved` and 31 `leaving`. We traced none of them. The late machine may explain `late` and `starved`, and so may the shorter patience below.
The 118 `leaving` are what twenty members have in one council. So we think that one leader, whose count of councils for each member had been set while the crowd came, lowered it from five to four for a straggler.
Once parts are placed, a leader now bears one council too many. That was not run again at this size.

## Needless moves

Among the 200, parts changed owner 620 times in 14 minutes with six crashes. That run's record has no reasons, so leaders now count them, in `expert_moves` and `shard_moves`. These are the causes that we could find:

| cause | how we know | now |
| --- | --- | --- |
| Failovers, about 26 parts for each crash | arithmetic | needed |
| As many moves back, to even the loads for the member that returned | arithmetic, and [an earlier trace](why-parts-move.md) | only from hosts well over their fair load |
| Shards followed estimates that dipped: after 8 s or more, the sooner the deeper the dip | 15 moves in the calm stand-in, and [an earlier trace](bugs/needless-moves.md#still-open-shards-move-among-hundreds) | a minute, and only if the link is busy |
| Narrow hosts were late, and lost shards and then experts | the narrowest had 18 experts each, and not 20 | they start with few or none |
| A leader may give itself only its quota at once, and gets the rest just after | 8 moves in the stand-in of 13, before anything had learned | unchanged. Among 200 its share is far under the quota. |
| Owners are shunned on trainers' complaints after a slow start | that earlier trace | unchanged, and counted as `shunned` |

`no_part_moves_in_a_calm_run_on_home_links` was a known bug, and passes on its three seeds. One of them failed again after later changes to [the rate](one-rate.md), until [a fix of the pacer](bugs/an-old-reply-hid-a-collapse.md). That may be luck, and [real swarms](the-loom-with-roles.md) still move many experts.

A late host now loses experts once its excess adds up to 15 s of its rows, and not 30, since a move to a holder costs less and no step waits for it. That figure is argued, not measured.

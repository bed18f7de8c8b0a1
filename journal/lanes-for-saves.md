# Each large part is saved in a lane of its own

**Decision.** A large part is saved and committed by itself, with up to a third of its owner's on their way at once. Transfers are granted what rows leave of a downlink,
and a holder is chosen by its uplink too. **Among 200 real members, experts' unsaved age fell from 152 to 76 s at the median, and from 912 to 272 at p99, in one short run.** The aim was 120 and 180.
Saves' bytes rose, so the aim of 450 KB/s is further off. We took that trade because only saved weights count.

## The problem

[Among 200 real members](the-loom-with-groups.md), an expert's work waited 152 s at the median and 912 at p99, on links that were 44% used. We found five causes.

1. **One batch at a time.** A dozen experts went at the pace of their slowest transfer. A repair or a handover stopped all other saves, and a large repair stopped the shards' too.
2. **Grants left calls twice their mean rate.** That was set when rows were most of the bytes. They are now 15%, and the rest is the trunk's exchange, which is steady and can be late.
3. **Holders were chosen for their downlinks,** by a rule from before chains. In the stand-in, a member with 12 Mbps up and 37 down held copies for five owners. It took 36 s to pass a delta on,
   where one with 32 Mbps took 6, and it had sent 6 saves of its own when most had sent 20.
4. **A chain had three hops,** and each holder passed on an equal share.
5. **The round was stretched** as if the owner sent all three copies. For two groups on 10 Mbps it was nearly two minutes before anything was slow.

## Measured

The real run was of 470 s, with no crash, where the earlier one was of 1,860 s with one, so its tail is flattered. It had cheaper tokens and shorter handovers too, but not yet the choice of holders by uplink.

| 200 real members | before | now |
| --- | --- | --- |
| experts' unsaved age: median; p99; the longest, s | 152; 912; 1,763 | 76; 272; 423 |
| shards': median; p99, s | 14; 51 | 12; 21.5 |
| experts' first saves: half; the last, s | 93; 579 | 86; 419 |
| saves, KB/s a member | 500 | 570 |

The stand-in for 200 at `ballast = 16`, with three cores, on virtual time, one run each. Its toy's deltas are about 1.5 times as large as real ones. Ages and tokens are of the windows from 240 s on,
which end at 480 s in the first row and at 360 in the others.

| seed 1; seed 2 | experts' mean unsaved age, s | first saves: half, s | useful tokens/s a member | forward rows cut off | saves, KB/s a member |
| --- | --- | --- | --- | --- | --- |
| before | 180; 272 | 133; 182 | 188; 163 | 1.4% | 500 |
| lanes, two hops and the true round (causes 1, 4 and 5) | 133 | 78 | 181 | 1.1% | 560 |
| **and the trunk counts once in grants** (2) | **104; 176** | **69; 87** | **175; 155** | **1.4%** | **600; 460** |
| and holders by uplink (3), with a trial of other roles | 94; 143 | 58; 85 | 188; 138 | 1.5% | 610; 490 |

Single figures are of seed 1. The last row also has cheaper kernels and a placement that was later dropped, so it doesn't show what the choice of holders gains by itself.
Lanes, the shorter chain and the round were not measured apart. Lanes and grants together cost 5 to 7% of the stand-in's tokens. A call's p99 was 2.25 s before and after, on seed 1.

With the last row's build, on seed 7201:

| | before, on rc.4 | now | wanted |
| --- | --- | --- | --- |
| all have 10 Mbps up and 300 down: the longest unsaved, s | 1,203 in 1,500 s | 449 in 750 s | 400 |
| 300% leave an hour: parts never saved | 34 in 1,200 s | none in 900 s | none |
| the same: the longest unsaved; the longest under three copies, s | 1,197; 593 | 565; 319 | |
| the same: useful tokens/s a member | 63% of calm | 152; this seed's calm rate was not measured | 85% of calm |

These runs are shorter than the old ones, and groups came in between. The tide was not run again.

## What the stories found

- **A turn that came while its part was on its way was lost,** since the end of the save cleared it. A save now takes the turn when it begins.
- **At least four lanes was too many for two parts.** Both went at once to a newcomer that every owner had just sought out, and took 25 s.
- **A lane that was always kept for new work** delayed repairs on a 5 Mbps link, where a delta was as large as a checkpoint. It is now kept only for deltas of under half of one.
- **One hiccup of a holder would count once for each lane,** and its successor would be sent every base. Saves that were on their way together now give one mark. This one was found by reading.

Two holders can now die without holding up the saves that are under way. **A link that collapses to 0.3 Mbps can still cost steps,** as [before](a-chain-of-holders.md#left-to-do).

## Left as it is

- **Shards.** Their work waited 14 s at the median among 200, and they publish a version every 11 s. Their first saves came at 47 s because the first steps did. Their tail of minutes fits the wait for large repairs, which is gone.
- **The delta's code.** It is within 0.15 bits of the entropy down to one bit a weight, so no lossless change is worth much. Coarser weights [cost loss](cheap-saves.md#coarser-weights). A delta shrinks far less than its interval, so saving twice as often takes more bytes.
- **Training doesn't slow for a late save,** beyond the quarter of each link that transfers always get. [That was tried](steady-saves.md#measured), and cost a fifth of the tokens for 35 s. Where every uplink is 10 Mbps, the age settles at about 200 s.
- **Bases.** The real run sent 181 GB for saves, and three copies of its deltas are 100. The rest is whole checkpoints, for new holders, heirs, readers and perhaps a snapshot. A new owner still takes its own partners, since
  [keeping the old ones](second-reading-of-the-speed-work.md#kept-holders) needs the leader to judge their diversity. That is the largest saving left: at 300% an hour, two saves in five sent a base.

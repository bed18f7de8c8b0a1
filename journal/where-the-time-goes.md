# Where the time goes, at 1.0.0-rc.4

**Finding.** Machines mostly wait. Among 200 members, a step of the whole `loom` takes 21 s against a floor of 9.8, and a member makes
53 useful tokens/s where its link allows 316. Under a quarter of the bytes are rows that teach.
**Decision.** Change how members coordinate before making any of them faster: [who hosts](roles-by-capacity.md), [what sets the rate](one-rate.md), and then
[the messages](messages-for-groups.md).

## The questions, as written before the runs

Both need hundreds of cores and over 700 GB, so one machine of 32 cores can't answer them.

1. **Where does the time go when 200 members train the whole `loom`?** No such run had had a report since rc.2. Why did rc.3's rate fall from 64 to 21 tokens/s a node, when 100
   members make 83? *Our guess:* trainers' controllers wind down on missed rows that slowing down can't cure, once saves fill the downlinks.
2. **What breaks when 4,000 real members hold the whole `loom`?** That had never run. If all trained it would take 8,000 cores, so one member on each machine trains.
   *Our guess:* a trainer is bound by its rate of messages, at about 40 tokens/s, although the hosts are idle.

## The runs

Each ran once, at `6b772678`, on 68 virtual machines of 8 AMD EPYC cores. Together they took 495 core-hours. The first is
`scripts/whole-loom/scenario.toml`, [as the lab's page gives it](../docs/reference/lab.md#the-whole-loom). The second is `four-thousand.toml` beside it, with `--form-s 120`, and with
the plan changed by hand so that each machine had one trainer.

**Both runs are void.** On the worst machine, 3.5% and 3.0% of the packets were over 100 ms late, where 1% is allowed. On the median machine it was 0.05%.
Other tenants took 7 to 10% of the median machine's processor, and up to 53% of one. That adds late replies, so the waits below may be overstated.
No promise broke in either run, by the lab's judge and by an independent one.

Their figures by windows of time are in `docs/results`, beside their reports: [200 members](../docs/results/whole-loom-rc4-1601.txt), [their profile](../docs/results/whole-loom-rc4-profile.txt), and
[4,000](../docs/results/loom-4000-rc4-1602.txt).

## How long it took, beside the limit

| | 200 members, all training | 4,000 members, 67 training |
| --- | --- | --- |
| **saved loss** of 2.12; 1.8; 1.7 bits a byte, after | 492; **1,094**; 1,460 s. It ended at 1.650. | 2.36 after 556 s |
| **the limit** for 1.8: its 10.0M tokens on full links; its 47 steps at the floor | 160 s; 460 s | |
| useful tokens/s a trainer: calm; in the last five minutes | **53; 38,** of a limit of 316 | **63;** 64 |
| a step: median; p99 | **21; 64 s,** against a floor of 9.8 | 14.8; 53 s |
| a call: median; p99 | 0.89; 2.6 s | 0.73; 2.4 s |

**How the limit is counted.** A token is 32 visits of 288 bytes, and each byte crosses one uplink and one downlink. The mean member's narrower direction carries 2.92 MB/s, which gives 316
tokens/s. Three cores allow 337, at 8.9 ms a token. A step's floor is eight of the longest round trips, and 1.8 s of arithmetic on three cores. Steps of more tokens would be fewer than 47, so 460 s
is not a strict bound.

## Phases, and their tails

| when half; 90%; the last had, s | 200 | 4,000 | why the last were last |
| --- | --- | --- | --- |
| experts: an owner | 30; 37; 46 | before time 0 | |
| trainers: finished a step | 75; 90; **730** | **150;** 175; 200 | Among 200, six of the last eight had 12 Mbps or less in one direction. Among 4,000 nobody trained for 100 s, while 810 shards changed owner. That was not traced. |
| shards: a first save | 67; 72; 79 | 113; 127; 143 | |
| experts: a first save | **280; 429; 1,488** | 138; 155; 186 | The last tenth's owners had uplinks of 17 Mbps, against 32 for all. |
| a new owner, after a tenth crashed | **51;** 62; 112 | 14; 18; 145 | Among 200, heirs fetch twenty whole checkpoints. Among 4,000, 33 of 517 parts had no new owner after 160 s. Their owners may have come back. |

## What the machines did

| in the calm | 200, from 300 to 900 s | 4,000, from 240 to 360 s |
| --- | --- | --- |
| **a step's seconds:** waiting for hosts that were late before | **8.3** | **6.2** |
| forward rounds; backward rounds | 6.2; 3.3 | 5.8; 2.5 |
| arithmetic; pulls, most of which come before the step's clock starts | 3.7; 1.6 | 2.6; 1.2 |
| steps in flight, of 4 allowed | 1.2 | 1.1 |
| **computing,** cores of 3 | 1.3: experts 0.45, optimizers 0.26, trunk 0.16, the rest 0.43 | a trainer 0.6; a host 0.05 |
| **sending,** share of the uplink | 55% | 3% |
| **on disk,** share of a machine's time | 3% | 9% |
| **bytes:** rows that taught something | **23%** | 9% |
| saves; the trunk's pulls; its pushes | 23; 17; 9% | 67; 5; 1% |
| parity, repeats, headers and acknowledgements | 21% | 14% |

| among 200, by the narrower direction, as its node rates it | under 15 Mbps | 15 to 20 | 20 to 30 | over 30 |
| --- | --- | --- | --- | --- |
| members; **experts each** | 47; **18** | 36; 20 | 59; 22 | 58; 22 |
| bytes dropped at the downlink: calm; at the end | **10; 17%** | 5; 6% | 1; 2% | 1; 1% |
| its own tokens/s; its step, s | 19; 33 | 32; 25 | 59; 20 | 97; 18 |

## What that shows

1. **Everyone waits for the narrowest links.** Those members host nearly as many experts as any, beside the same trunk and saves, and drop a tenth of what arrives. Every round calls
   them all. Their misses then lower each trainer's share of its own link, from 0.43 to 0.14, which cures nothing.
2. **Three quarters of the bytes are not useful rows.** Saves and pulls cost the same whatever the rate.
3. **The rate doesn't recover.** It fell to 45 after the crash, and to 40 once those members were back. From 1,433 s, when the hourly snapshot was due, fetched checkpoints took 17% of
   all bytes, until the end seven minutes later. Nodes' estimates of their uplinks rose to 37.6 Mbps, for a true 31.2.
4. **Among 4,000 the hosts are idle, and a trainer still makes only 63.** Its rate of messages spaced 78% of its steps. The median trainer's worst shard went 399 s without its gradient.
5. **An expert's call spends nearly as long packing numbers as multiplying them,** at 9 rows a call. Deltas are applied on the network's thread.
6. Served shards lie 16% from their optimizers' weights at the median, and 88% at p99. From 60 to 900 s, with six crashes, parts changed owner 620 times.
7. Among 4,000, the last probe reached 56% of the experts and heard from 5 of 16 councils, although saves went on. That is unexplained.

## Our guesses

- **The first was half right.** The controllers do wind down. But the largest part of a step is a wait that rc.4 had just added, for hosts that a trainer had often gone without. It
  grows with the number of hosts, so the stand-in's 25 peers hid it, and gave about twice the real rate.
- **The second had the cause right,** and its figure of 40 was low.
- **The limit that we had used, 117 tokens/s, was no limit.** It was for rows twice as wide as those on the wire.
- We expected rc.4 to be slower than rc.3, as it is in small swarms. It makes more tokens here and learns better: rc.3 ended at 1.845. We don't know which fix did that.

# The outside check

**Decision.** A second checker, [`check/`](../check/README.md), tests the promises as a black box. It was written from
the documents and `--help` alone, by someone who had not read the implementation, because the lab's checker reads what
nodes say about themselves and was written beside them. It found what neither the lab nor the simulator could: a corpus
that was never synced, a version with one copy that was called saved, a council and two experts that died with their
founders, and an export that starved itself. It also confirmed the reported loss: 2.179 ± 0.013 bits per byte against
2.209.

This page has every run that did not pass, up to `37da1cb`. [Later runs](checking-the-trust.md) have their own. The
counts of calls and joins in each passing run are in this file and in `checking-the-keeping.md` at `ac7df5c`.

## Is the loss real?

The lab reported about 2.2 bits per byte after 100 s, where we had expected 2.75 after 200 s. That looked like a leak.
On one run of `home` with 32 nodes for 100 s:

| scored by | bits per byte |
| --- | --- |
| the lab's report | 2.209 |
| `hivemesh eval`, on all 799,046 held-out bytes | 2.185 |
| `rescore.py`: NumPy, from `docs/reference/model.md`, 32,768 random held-out bytes, each from its prefix alone | 2.179 ± 0.013 |
| the same, on text that was open to training | 2.090 ± 0.012 |

So no later byte leaks in, and the lab's sample is a little harder than the whole. That doesn't show that held-out text
stays out of training, since a model that has seen 1M of 40M bytes remembers next to none. For that the corpus's last 2%
was replaced by a cycle of 8 bytes that occur nowhere else, which any training on it would learn at once. It scored 13.9
through `lab run`, and 19.5 through `init`, `join`, `export` and `eval`: worse than chance, as it should.

The first try gave 3.29 against a reported 2.18. The export was from an older build, and `eval` loaded it without
complaint, so `config.json` now has a format number. Three later rescorings gave 1.931, 1.884 and 1.854, against a
reported 1.963, 1.921 and 1.890. So the lab's figure is always 0.03 to 0.04 higher.

## A second checker of the lab's histories

`history.py` agreed with the lab on every promise, in real runs of `demo`, `home`, `routers`, `thousand`, `split` and
`night`, and in simulated ones. It also agreed where a promise broke: 1,362 late calls in a void `thousand`, 6 in a
starved `home`, and failed joins in three simulations. It found [one wrong counter](history-checker.md#a-mistake), and
that the void `thousand` had no sample of the loss between 0 and 56 s. Its checks of the promises have [since been deleted](layout.md#deleted).

It raised two false alarms. One report had fewer calls than its history, because a killed process loses its last 5 s of
counters. And it put `split`'s unsaved age at 58 s against a reported 25, because a node that woke from a pause had reported an old save again (seed 801,
`4d36457`).

## The black box

Real nodes run on `homelinks`, a separate link emulator, with round trips of 100 to 1,000 ms and 0.5% loss. Four clients
record all that they send and get, and a joiner starts new clients. Each *form* is one script of faults, and all end in
a total power cut; [the README](../check/README.md) describes them. A run passes only if every promise was really put at
risk. Seed 5, for one, had 148 saves followed by a new owner, 1,544 gradients sent again, and 557 sent too stale.

From outside, an owner that answers `Duplicate` and applies the gradient anyway would pass. We only reasoned about
marking a gradient so that it shows in the weights. Instead one form has no trainers, so each change of weights must be
explained by an accepted ticket.

**Can it fail?** Seeds 8 (`cd8138e`) and 929 (`edf861c`) take every disk back a minute, which nothing can survive. The
checker objected on saves (904 and 70 times), versions (27 and 24) and gradients (5 and 3), and to nothing before that
fault. We also planted a bug in which owners serve shards 1% larger than they save them (seed 1005), and it objected to
all 44 comparisons.

### Runs that passed

| code | seeds |
| --- | --- |
| about `f53b07e`; `c5f8941`; `14c040a` | 5, 6; 9, 10; 11, 12, 13 |
| `cec6c63`; `202354b` | 24; 25, 26 |
| `d08e5a1`; `28da400`; `c13585b` | 31 to 38; 39; 51, 52 |
| `fb181c0` | 903, 905 |
| `321231d`; `e3888de` | 53, 911; 27, 53, 906, 907, 911, 912, 913, 915 |
| `edf861c` | 921, 922, 923, 925 to 928, 930 |
| just before `4f64467` | 22, 1301 |
| `641ea7d` | 1003, 1004, 1010 |
| `edea96e`; `37da1cb` | 1103 to 1106, 1302; 1107, 1109 to 1113 |

Most ran on a machine of 32 cores that was shared with other work. From `641ea7d` on, each had 8 cores to itself.

### Joins

| seed, code | what happened | outcome |
| --- | --- | --- |
| 3 and 4 | **16 and 20 late joins,** all begun in the same 8 s, as 1,000 other processes were started on the machine (a load of 1,039). | The record couldn't prove that cause, so they stand as failed. The joiner now records how long it waited for a core, and a miss within that is inconclusive. |
| 9, `cd8138e` | **8 late joins,** of 11.2 to 16.8 s. Seven were to owners behind NAT, just before two open nodes crashed, so a dead relay is the likely cause. | With `f53b07e`, `53d3266` and `eef8244` ([NAT](nat.md#what-the-simulator-found)), the worst join fell from 16.8 s to 8.7 s. Seed 13 then killed relays eight times, and the slowest of 416 joins around those kills took 7.0 s. |
| 1302, before `4f64467` | **8 late joins** after the power cut, at a load of up to 137. They were told for 20 s that some experts had no owner. | [Not explained](bugs/late-joins.md#three-more-from-the-outside-check). Our guess is that a reader stays with one DHT replica that lacks the record. The seed passed later on a quiet machine, which doesn't cancel this. |
| 1008, `641ea7d` | **A join took 10.7 to 11.5 s,** through a node that had restarted 5 s before. | [Fixed](bugs/late-joins.md#three-more-from-the-outside-check). |
| 1101, `edea96e` | **A join took 10.9 s,** as one owner said `Busy` to everyone for 8 s. | The lab counts a refusal as an answer. This checker can't tell it from the client's own, and doesn't. |

### Recovery, founders and storms

| seed, code | what happened | outcome |
| --- | --- | --- |
| 21, `cec6c63` | **Promise 1 broke.** After `order recover`, clients were told that step 208 was saved, on one node; the real save was step 76. In two recoveries 27 versions were short of copies. Nothing really saved was lost. Also, no expert answered for about 27 s after the order. | Such a copy is now only [salvaged](keeping-a-majority.md#after-a-recovery). |
| 22, `cec6c63` | **The council was lost** when a founder died every 5 s, the leader first. | We first made the check choose founders at random, and called this a limit. [Fixed later](keeping-a-majority.md#when-the-leader-dies-first), and the strict form is the only one again. |
| 23, `cec6c63` | **46% of a storm's failures were timeouts** and not refusals, with 64 Mbps offered to a downlink of 46. | We first cut the storm to 70% of the downlink. [Fixed later](overload.md), and the storm is 64 Mbps again. |
| 27, `202354b`; 53, `c13585b` | **Text died with the founders:** 3 of 30 pieces in seed 27. | We first let the checker accept that warning. A second reader saw that this would pass any bug that loses text, so we undid it and [fixed the node](corpus-sharing.md#outliving-all-the-founders). |
| 27, `321231d` | **Two experts were lost, and both exports failed.** All four copies of each were on founders, who died within 15 s of each other. That is beyond promise 1, and no answer was wrong. | `e3888de` [puts one copy outside the owner's crowd](placement.md#one-copy-outside-the-crowd). The seed then passed, but one run might have passed anyway. |
| 924, `edf861c` | **3 of 150 pieces of text were lost** when 5 of 24 nodes were destroyed 57 s into the run. The guide had let the organiser leave when some pieces had only one other copy. | [`status` now says when it is safe](corpus-sharing.md#when-the-organiser-may-leave). |
| 1302, before `4f64467` | **21 of 121 pieces of text were lost** with the founders. | [Copies now spread sooner](corpus-sharing.md#getting-the-first-copy-out-sooner), but the limit stays. |

### Rollbacks and absences

| seed, code | what happened | outcome |
| --- | --- | --- |
| 1002 and 1007, `641ea7d` | **A newcomer didn't train while a shard's holders were away.** It asked one random peer for the shard every 5 s, whether or not that peer trained. | [Fixed](exact-deltas.md#what-went-wrong). |
| 1001, 1002 and 1008, `641ea7d` | **Downloads had a lower version than an earlier save** (91, 2 and 36 times), for up to 42 s after a rollback or a give-up. The weights were right for their version. | We first called it an exception and loosened the checker (`aae9279`, `1f5f683`). [Fixed later](strict-again.md#a-saved-version-never-falls). |
| 1008 | A "complete" snapshot had experts at their initial weights, because they had not yet been saved (1 of 16, and later 3). | The same: first allowed, and then fixed. |
| 1006, `641ea7d` | The checker objected to two nodes' warnings of unreadable files, which are now kept and reported. | **Loosened:** a node whose disk was corrupted must give that warning, and no other. |
| 1102, `edea96e` | A shard waited 650 s and lost nothing. But the checker objected to a true warning about a part that the run gave up. A restart could also forget that warning. | **Loosened** (`5183501`), and [made strict again](strict-again.md). |

### Full-size parts

These runs have 16 experts of 3 MB and 87 shards. Seed 906 passed only at its seventh start.

| seed, code | load | what happened |
| --- | --- | --- |
| 904, `96f4c06` | 32 | **Work went unsaved for 87 s,** where the documents said never over 85. They were wrong, and now call that an aim. The checker still takes it as a bound. |
| 906, `fb181c0` | 57 | **One join took 10.44 s,** to [an owner on a full link](bugs/late-joins.md#an-owner-on-a-full-link). We stopped the run early. |
| 906, `ba87d5f` | 108 | **5 late joins (11.3 to 12.2 s) and 2 late calls,** beside a full-size lab run. 10% of forward calls ended `Busy`, against 1% before. Seed 907, with small parts, ran beside it and had **9 late calls.** |
| 906, `ba87d5f` again | 49 | No violation, and the slowest join took 6.19 s. But 4.3% of packets were late, so it was inconclusive, as was 907. **The export gave up after six minutes,** because it [starved itself](fetching-checkpoints.md). |
| 906, `321231d` and `e3888de` | 47, 32 | No violation, but inconclusive, with 5.0% and 1.1% of packets late. Work stayed unsaved for 85 and 83 s. One more start was broken off. |
| 906, `e3888de` | 20 | **Passed,** on a quiet machine. Its record is lost. |
| 930, `edf861c` | 13 | Passed at its first start, with work unsaved for 83 s. |

So starved owners do make joins late, by this checker's reading that `Busy` is no answer. With
[saves as deltas](saves.md), work went unsaved for 54 to 64 s.

### Runs with no verdict

- Seeds 1 and 2 ended early by a bug in the check. First starts of seeds 22 and 1003 hung or crashed in it. Runs of
  seeds 914 and 917 were broken off.
- Seed 902 (`fb181c0`) had three calls of 3.01 to 3.08 s, while their process wasn't being run.
- In seed 914 (`e3888de`) no host was dead for long enough to test promise 5, so the form now stops one for 20 s longer.
- In seed 1009 the organiser was destroyed before it was told that it could leave, which the checker now allows.
- In seed 1108 the shard that was meant to wait was served, probably from a newer save. Seed 1113 made up for it.

## On real machines

Six runs used virtual machines that were 200 ms apart, with 0.5% loss and no NAT or cap on the rate. They had empty and
stale disks, pauses, a partition, real power cuts of one machine and of all, and mostly the founder's destruction. A
file that was never synced came back empty from nearly every power cut, so the cuts did bite.

| run | code | calls | joins in time | saves followed by a new owner | verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | `14c040a` | 30,372 | 1,635 | 184 | **training never resumed, and `export` failed** |
| 2 | `c2b9fca` | 29,988 | 1,702 | | passed |
| 3, with a recovery | `d08e5a1` | 53,045 | 3,001 | 232 | passed |
| 4, with a recovery | `28da400` | 45,225 | 2,480 | 212 | passed |
| 5, with experts of 1.2 MB | `fb181c0` | 47,834 | 2,414 | 73 | passed |
| 6 | `e3888de` | 43,719 | 2,385 | 183 | passed |

**Run 1 found that the corpus wasn't synced.** After the first power cut most pieces of text had a length of 0, and
`doctor` found nothing wrong. `export` gave up after 122 s for lack of a tokenizer, in a run that has none. No promise
broke. The checker missed that training had stopped, since the clients' own gradients kept saves going; it now requires
every trainer's count of tokens to rise. After [the fix](corpus-sharing.md#a-cache-that-was-not-a-cache), `export` took
all 77 parts out of the damaged swarm in 2 s.

## Where the checker itself was wrong

Each new rule has a test on either side of its line.

| rule | what was wrong | now |
| --- | --- | --- |
| A save names 3 holders | Too strict (seed 2): the list is of who has a copy *now*. Our replacement let any fault excuse a short list, and caught only 7 to 17% of planted ones. It also excused seed 21. | Only a crash after the version was made excuses it, and for at most 1% of versions. |
| A partition ends at the next `mended` line | Overlapping partitions made an owner look reachable (seed 7, `cd8138e`). | Each needs its own line. |
| An export has all work that was 60 s old when it *ended* | Impossible for an export that takes 160 s. It drew 97 and 69 complaints in seeds 904 and 906, which fail anyway. | With large experts, all that was 85 s old when it *began*. A second reader accepted that. |
| Stale gradients are refused | No large expert had moved 33 versions while a ticket was held, and an expired ticket would have counted. | One expert is driven faster, and a refusal must be `Stale`. |
| The export works | A failed export was only inconclusive, only its version numbers were read, and it used any link. `expert_weights` could fail every time but once. | All are violations. Its weights are compared, and one runs on the slowest of 100 links. |
| No node is in trouble at the end | A silent node was excused, and lost text was seen only if a node said so. Adding the slow downloads then gave a swarm longer to recover, which a second reader caught. | Silence is a violation, folders are searched for the text, and the status before the downloads counts too. |

## Not covered

- Physical disks. The virtual machines' power cuts tear no block, and a missing sync of a folder would go unseen.
- Experts of 3 MB on real machines, or a pass with them on a busy machine.
- Hostile members, wrong clocks, full disks, a starved caller, upgrades, `init --from`, automatic snapshots, and faults
  aimed at any council but the first.
- `saved` has no deadline: it took up to 40 s while its council had no leader within reach.

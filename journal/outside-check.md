# The outside check

The lab's checker reads lines that the nodes write about themselves, and was made beside them. So [`check/`](../check) was
written from the promises, the documents, `--help` and the Python client's `help()` alone, without reading the implementation.

## Is the loss real?

The lab reported about 2.2 bits per byte after 100 s, where we had expected 2.75 after 200 s. That looked like a leak. On one
run of `home` with 32 nodes for 100 s:

| scored by | bits per byte |
| --- | --- |
| the lab's report | 2.209 |
| `hivemesh eval`, on all 799,046 held-out bytes | 2.185 |
| `rescore.py`: NumPy, from `docs/model.md`, 32,768 random held-out bytes, each from its prefix alone | 2.179 ± 0.013 |
| the same, on text that was open to training | 2.090 ± 0.012 |

So no later byte leaks in, and the lab's sample is a little harder than the whole. That doesn't show that held-out text stays
out of training, since a model that has seen 1M of 40M bytes remembers next to none. For that the corpus's last 2% was replaced by
a cycle of 8 bytes that occur nowhere else, which any training on it would learn at once. It scored 13.9 through `lab run`, and 19.5
through `init`, `join`, `export` and `eval`: worse than chance, as it should.

**Found:** the first try gave 3.29 against a reported 2.18. The export was from an older build, and `eval` loaded it without
complaint and gave 3.31. `config.json` now has a format number.

## A second judge of the lab's histories

`history.py` was run on real runs of `demo`, `home` (3), `routers` and `thousand`, and on simulated ones of `split`, `routers` and
6 drawn seeds. It agreed with the lab on every promise, also where one broke: 1,362 late calls in a void `thousand`, 6 in a
starved `home`, and failed joins in three simulations that were then being debugged. No line or report was misshapen. It was not
run on a real `split`.

- **Found:** `exercised.lookups_with_a_host_long_dead` was 903 in a run with no crash, because join probes that had exited
  counted as dead hosts. Fixed.
- **Seen:** the void `thousand` run had no sample of `saved_bpb` between 0 and 56 s.
- **Wrong guess:** a report with fewer calls than its history. A killed process loses its last 5 s of counters, as `reports.md` says.

## The black box

From outside there are no `step` lines, so an owner that answers `Duplicate` and applies the gradient anyway would pass. Marking
a gradient so that it shows in the weights was only reasoned about: Adam and the trainers' own gradients should bury it. Instead
the check has a second form with no trainers, where each change of weights must be paid for by a ticket that was taken.

Every run has 4 clients and a joiner, round trips of 100 to 1,000 ms, and 0.5% loss. The machine's 32 cores were shared with builds
and other swarms. homelinks delivered at most 60 packets late in a run.

| seed | swarm | commit | peak load | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 20, training | not noted | 146 | 17,459 | 2.62 | 334 | 25.0 | unfinished |
| 2 | 20, no trainers | not noted | 143 | 16,703 | 2.62 | 334 | 25.2 | unfinished |
| 3 | 20, training | not noted | 1,039 | 25,320 | 2.76 | 510 | 24.3 | **16 late joins** |
| 4 | 20, no trainers | not noted | 1,039 | 25,520 | 2.62 | 477 | 24.8 | **20 late joins** |
| 5 | 20, training, 40% behind NAT | about f53b07e | 444 | 25,517 | 2.61 | 523 | 24.4 | held |
| 6 | 8, training | about f53b07e | 444 | 24,971 | 2.61 | 477 | 25.0 | held |
| 7 | 26, training, 1,152 experts | cd8138e | 179 | 29,929 | 2.64 | 561 | 23.9 | held, once the judge was mended |
| 8 | 12, no trainers, `--all-stale` | cd8138e | 179 | 26,229 | 2.61 | 449 | 24.8 | broke, as it must |
| 9 | 20, training, 25% behind NAT, dense joins | cd8138e | 66 | 27,178 | 2.61 | 2,211 | 24.6 | **8 late joins** |
| 10 | 20, training | c5f8941 | 66 | 27,085 | 2.61 | 558 | 24.7 | held |
| 9 | as seed 9 above | c5f8941 | 50 | 26,913 | 2.61 | 3,470 | 23.7 | held |

"Held" includes that every promise was put at risk. Seed 5, for one, had 148 saves followed by a new owner, 57 restored weights
compared with the saved ones, 1,544 gradients sent again (172 across a failover), and 557 sent over 32 versions stale. After the
blackout, the first answer came 2 to 10 s after the last node had been started.

- **Seeds 1 and 2** ended at the blackout, by a bug in the check. Their client was also of a different build from the nodes, and
  couldn't read checkpoints.
- **Seeds 3 and 4** ran side by side, and all their late joins began in the same 8 s, as 1,000 other processes were started at
  a higher priority. Connecting took 7 to 14 s instead of 2. That points to the machine, but the record couldn't prove it,
  so they stand as failed. The joiner now records how long it waited for a processor, and a miss within that makes a run
  inconclusive, never a pass.
- **Seed 8** takes every disk back a minute, far beyond the bound of two voters. The judge objected on saves (904 times),
  versions (27) and gradients (5), and to nothing before that blackout. The swarm reported 7 parts as having lost every
  copy. It also used versions a second time, and 8 to 10 of 48 experts didn't answer each client that had lived through it.
- **Seed 9 broke promise 5**, with no starvation to blame, and while other clients were getting answers from the same owners. One
  join took 11.2 s to an open owner 784 ms away. A second joiner was then added, starting a process every 0.7 s through the two
  slowest nodes. Seven more took 11.8 to 16.8 s, all to owners behind NAT, and all begun 1 to 3 s before two open nodes crashed.
  A dead relay is the likely cause; it can't be seen from outside. That build lacked f53b07e (seek a peer through any member),
  53d3266 (lost handshake flights) and eef8244 (cold reads). With them, on the same links, joins to healthy owners went from a p99 of 8.5 s
  and a worst of 16.8 s to 6.1 s and 8.7 s. **That is one run, and other nodes crashed in it**, since victims are chosen by their roles: it
  doesn't prove that the case of a dead relay is mended.

### Two rules of the judge that were wrong

Both raised a false alarm, and each replacement has a test on either side of its line.

- *A save names 3 holders.* In seed 2 one named 2, six seconds after its other two had come back with stale disks. The list is of who has
  a copy now. It may now be short only by holders that were struck since the save.
- *A cut ends at the next `mended`.* In seed 7 a 3 s blackhole overlapped the start of a partition, so an owner on the far
  side looked reachable, and a join "failed". Each cut now needs its own `mended`.

A second reading found the rule for cuts exact, provided that every cut is mended; a record in which one isn't is now no pass. The rule
for holders was too lax. If a version was never seen with its full list, any fault on any node excused it, and there is nearly always
one. We cut every list that was read amid the faults of ten real records down to two names, and the rule objected to only 7 to 17%
of them. Now only a crash is an excuse, and a run is no pass if over 1% of its saved versions need it. The ten records need it for
at most 0.15%, so their verdicts stand; the cut ones for 62 to 94%.

## Not covered

- Several real machines, and so real power loss: a kill leaves the page cache. The pieces were run separately on one machine, with
  faults given as a file, and no more.
- The form without trainers was last run within the bounds on seed 4, an early build.
- Overload, hostile members, and `order recover`.
- `saved` has no deadline: it took up to 40 s while its council had no leader within reach.

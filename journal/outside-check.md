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
starved `home`, and failed joins in three simulations that were then being debugged. No line or report was misshapen. A real
`split` came [later](#the-frozen-code).

- **Found:** `exercised.lookups_with_a_host_long_dead` was 903 in a run with no crash, because join probes that had exited
  counted as dead hosts. Fixed.
- **Seen:** the void `thousand` run had no sample of `saved_bpb` between 0 and 56 s.
- **Wrong guess:** a report with fewer calls than its history. A killed process loses its last 5 s of counters, as `reports.md` says.

## The black box

From outside there are no `step` lines, so an owner that answers `Duplicate` and applies the gradient anyway would pass. Marking
a gradient so that it shows in the weights was only reasoned about: Adam and the trainers' own gradients should bury it. Instead
the check has a second form with no trainers, where each change of weights must be paid for by a ticket that was taken.

Every run has 4 clients and a joiner, round trips of 100 to 1,000 ms, and 0.5% loss. The machine's 32 cores were shared with builds
and other swarms. homelinks delivered at most 157 packets late in a run.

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
| 11 | 20, training, 25% behind NAT, dense joins | 14c040a | 45 | 26,607 | 2.61 | 3,142 | 24.6 | held |
| 12 | 20, no trainers | 14c040a | 45 | 27,270 | 2.61 | 535 | 24.7 | held |
| 13 | 20, training, 40% behind NAT, dense joins, relays killed | 14c040a | 41 | 41,391 | 2.67 | 4,994 | 24.9 | held |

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
- **Seed 13 was aimed at that case.** Eight times it killed two of the four open nodes with the shortest links. In seven of those rounds
  some of the 6 nodes behind NAT then reported fewer than two relays. 416 joins to those 6 began from 5 s before a kill to 10 s after it,
  and the slowest took 7.0 s. (The percentage is each node's chance: seed 11 drew only 3 nodes behind NAT.)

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

## On real machines

Nine virtual machines with one core each, 200 ms apart, with 0.5% loss. Seven ran two nodes each, of which one trained. The other two ran 3 clients
and a joiner. Their network took packets of any size, and had no routers and no cap on its rate.

In order: an owner was killed, and returned 42 s later with an empty disk; an owner and the leader were paused; the leader and an owner returned
stale; three machines and two clients were cut off for 32 s; one machine lost power for 36 s; all seven lost power at once, and again 55 s
later; and the founder's machine was destroyed. Two minutes of calm followed. A file that was never synced came back empty from all 15 power cuts, so they
did bite.

| run | commit | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 14c040a | 30,372 | 2.61 | 1,635 | 25.4 | **training never resumed, and `export` failed** |
| 2 | c2b9fca | 29,988 | 2.65 | 1,702 | 25.3 | held |

In run 1 no client saw a promise broken. 184 saves were followed by a new owner, 101 restored weights were compared with the saved ones, and the first
answer came 7 s after each blackout's end. With no export, the judge called it inconclusive.

**Found: the corpus wasn't synced.** After the first blackout, most of the pieces of text on the nodes' disks had a length of 0. Every trainer said
"Fetching text to train on" from then on, the founder too, and `doctor` found nothing wrong. `export` gave up after 122 s with "no member has the
run's tokenizer", in a run that has none, so the saved model couldn't be taken out. That contradicts the volunteers' guide, which says that pulling
the plug loses only what wasn't saved. These machines wrote nothing back by themselves in 270 s; with the usual 30 s, it would take a blackout just after the text had spread.

**The judge missed the first half of that**, which showed in `status` by chance. It asked that saving resumes, and the clients' own gradients were enough for that. It now also
requires that every trainer's count of tokens rises in the last minute. Seeds 1 to 13 and run 1 were judged without that rule; in seeds 11 and 13 all ten trainers'
logs end with "Training".

**After [the fix](corpus-sharing.md#a-cache-that-was-not-a-cache)**, the new `export` took all 77 parts out of run 1's damaged swarm in 2 s, none older than a save
that a client had seen. Run 2 had the same faults on the eight machines that were left, so 12 nodes, and its partition split them evenly. It was judged with the new rule.
Training resumed on every machine, and the export scored 2.05 bits per byte. A swarm that has lost its text for some other reason was not tried on that build: whether `status` and
`doctor` would now say so is unknown.

## The second round: what the first had left out

The list of promises was made afresh from the documents, and compared with the check's own. Three gaps mattered. Every swarm so far had
kept its members, though councils now claim to outlive their founders. `order recover` had never been tried from outside, though it is the one
moment when the ledger is rebuilt from hearsay. And half of promise 3, that an overloaded expert refuses, had been left to the lab. Each got a form.

| seed | form | commit | peak load | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | recovery | cec6c63 | 45 | 27,022 | 2.67 | 402 | 24.7 | **promise 1 broke** |
| 22 | founders, the leader hunted | cec6c63 | 104 | 19,743 | 2.65 | 256 | 24.1 | **the council was lost** |
| 23 | strain, with a storm of 64 Mbps | cec6c63 | 87 | 34,144 | 2.61 | 600 | 19.0 | **too many timeouts** |
| 24 | founders | cec6c63 | 131 | 20,859 | 2.62 | 496 | 24.9 | held |
| 25 | recovery | 202354b | 83 | 27,987 | 2.62 | 379 | 24.8 | held |
| 26 | strain | 202354b | 59 | 28,243 | 2.60 | 528 | 23.1 | held |
| 27 | founders, the leader hunted, 45 s later | 202354b | 714 | 24,338 | 2.61 | 700 | 24.9 | **text was lost**; held, once the judge allowed that |

- **Seed 21: a version with one holder was called saved.** An expert's real save was step 76, with three live holders. Its owner served on
  without a council to step 208, and after the recovery clients were told that 208 was saved, on one node. A proper save followed within 8 s. In two
  recoveries 27 versions were short, and nothing that had really been saved was lost. Such a copy is now only [salvaged](../docs/custody.md#when-that-is-not-enough).
  Seed 25 had none.
- **The judge first called that run inconclusive**, since a short list was excused by any node that was down, and five were down for good. But a
  node that died before a version was made can't have held it. With that rule it objects 225 times.
- **Also seen there:** no expert answers for about 27 s after the order, those with healthy owners included. The organisers' guide now says so.
- **Seed 22** killed a founder every 5 s, and always the leader if there was one. Elections took 6 to 9 s and each chose another founder, so only three
  seats were refilled and the majority went. No seat had passed to the 15 newcomers in the 24 s before, as a member must have run for 30 s, which
  the docs didn't say. No promise broke, and members said after 30 s that their council was gone. This is **not fixed**, but is now a stated limit.
  Hunting became an option, and in seed 24, with the founders taken by lot, all nine seats were refilled 9 s after the last had died.
- **Seed 23** offered 64 Mbps to an owner with 46 down and 12 up. Every call ended in time, and the four modest clients got 162 answers of 162
  from the same expert. But 46% of the storm's failures were timeouts: what the downlink drops can't be refused, and clients don't slow down for
  timeouts. SECURITY.md excludes floods, so the storm now fills 70% of the downlink, as in `hot`. That is an easier test than the one that failed, [and has since been undone](storms.md).
- **Seed 27** hunted the leader again, but left the crowd 69 s to settle. Five seats had passed to it 40 s after it came, and the council lived. But 3 of the
  30 pieces of text were gone at the end, and every node said so. Text is cached, not repaired, and the guide says as much, so the judge now accepts that one warning if
  some node is gone for good. That loosened a rule, **and has since been undone:** a second reader saw that it would also have passed a bug that loses text.
  So seeds 27 and 53 fail by the present judge, and the form `founders` may fail until text is repaired as saves are. The runs below were judged before that was undone.

### The frozen code

Client and binary were built from d08e5a1. Two small fixes to custody came later, so one run of each kind was repeated on 28da400, with the same client.

| seed | form | commit | peak load | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | faults, training | d08e5a1 | 52 | 26,416 | 2.61 | 499 | 24.2 | held |
| 32 | faults, no trainers | d08e5a1 | 52 | 26,639 | 2.61 | 568 | 24.3 | held |
| 33 | faults, 40% behind NAT, dense joins, relays killed | d08e5a1 | 54 | 41,018 | 2.62 | 4,904 | 25.5 | held |
| 34 | founders | d08e5a1 | 53 | 20,255 | 2.61 | 491 | 24.4 | held |
| 35 | recovery | d08e5a1 | 54 | 27,842 | 2.61 | 388 | 24.9 | held |
| 36 | strain | d08e5a1 | 44 | 28,138 | 2.61 | 544 | 24.6 | held |
| 37 | founders, 30% behind NAT | d08e5a1 | 66 | 20,441 | 2.62 | 522 | 25.0 | held |
| 38 | faults, 26 nodes, 1,152 experts | d08e5a1 | 67 | 29,963 | 2.62 | 555 | 24.5 | held |
| 39 | faults, training | 28da400 | 33 | 26,721 | 2.61 | 557 | 25.0 | held |
| | real machines, run 3 | d08e5a1 | 3 | 53,045 | 2.61 | 3,001 | 25.7 | held |
| | real machines, run 4 | 28da400 | 4 | 45,225 | 2.63 | 2,480 | 24.9 | held |

In seed 36 the storm got 1,316 answers, 2,572 refusals and no timeout.

**Run 3** had ten machines with two nodes each, and two with four clients and two joiners, on the same kind of network as before. In order: an owner returned
empty; the leader and another node were paused; two nodes returned stale; three machines and two clients were cut off for 32 s; one machine lost power, then all. Then
a machine with two voters was destroyed as three more voters were killed for good, and the organiser recovered the council. About 50 s after the order all
lost power again, and last the founder's machine was destroyed. 232 saves were followed by a new owner, and 122 restored weights were compared with the saved ones.
A file that was never synced came back empty from 18 of the 20 power cuts; on the other two machines we had run `sync` after putting a stale disk back.
The export scored 2.04 bits per byte.

**Run 4** repeated that on the eight machines that were left, without the single power cut or the founder's end. 212 saves were followed by a new owner,
the unsynced file came back empty from 13 of 15 power cuts, and the export scored 2.08.

**The lab, judged again,** at d08e5a1. `history.py` agreed with it on every promise and on the report, for `home` with 32 nodes (seed 41; 1.3 million calls, but no
gradient sent twice, as `home` has none) and for a real `split` (seed 42; 1.0 million calls, 1,908 gradients sent again). That `split` was cut to 440 s for want of
time, so it ended during its power cut, with no expert callable, and says nothing of the recovery. On `home`, `rescore.py` gave 1.931 ± 0.013 bits per byte against a reported 1.963.

### A new way in

c13585b changed how a node gets in, so the same programs were run again on it, by the author of that change, each on an idle machine of 8 cores. Seed 51 had the usual faults, 52 the same with 40% behind NAT, and 53 lost its founders.
All three held: 75,490 calls, and 1,598 joins in time. In 53 some of the text died with the founders, as before.

## Large parts, and waking

A third reading of the documents found three gaps. Every swarm so far had been `tiny`, though saving and exchanging large parts had changed most. The known miss
of promise 5, an owner that wakes to no council, was now said to be mended. And orders and `export` were said to work through a stopped node's folder. The first
got `--preset` and `--set`, and the others the form `waking`. No rule was eased. Each client was built from its nodes' commit, and other work shared the machine throughout.

| seed | form | commit | peak load | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 904 | faults, `loom` with 2 layers | 96f4c06 | 32 | 34,748 | 2.61 | 612 | 24.5 | the five held; **the rules on saving's pace objected** |
| 902 | faults, 40% behind NAT | fb181c0 | 78 | 24,497 | 3.08 | 1,429 | 23.8 | **inconclusive** |
| 905 | waking | fb181c0 | 35 | 29,651 | 2.77 | 3,210 | 13.3 | held |
| 903 | recovery, 40% behind NAT | fb181c0 | 71 | 25,589 | 2.93 | 272 | 24.4 | held |
| 906 | as 904 | fb181c0 | 57 | 29,059 | 2.66 | 537 | 22.9 | **1 late join**; stopped early |
| | real machines, run 5 | fb181c0 | 3 | 47,834 | 2.61 | 2,414 | 24.9 | held |

- **Seed 906 broke promise 5,** and did so [again after a change to the client](#seed-906-again). 86 s after the last fault, a newcomer took 10.44 s to reach an expert with a steady owner, who also trained. It had
  connected after 2.2 s, and two calls timed out. It took 8.8 and 9.2 s to two other experts. In those seconds the other clients' calls to that expert went from 0.8 s to over 2 s,
  timeouts and `Busy`, just after one of them had downloaded its 3 MB. The load was about 50 on 32 cores, but the 0.32 s that the joiner is known to have waited doesn't cover the miss.
  From outside a full link can't be told from a starved owner. Calm joins took 4.8 s at the median, against 2.6 s on seed 904's links.
- That run was stopped 105 s after its last fault, for want of time, so it has no export or roll call. The judge's other complaints (4 clients died, and 37 calls
  of the last 0.8 s never returned) come from that.
- **Seed 904** had 16 experts of 3 MB and 87 shards. For 97 parts the export lacked work that was 60 s old when it ended. Yet all 103 had been saved since the
  blackout: the export itself took 68 s, and large parts are saved more seldom than that rule allows. The rule stands, so such a run exits with 1.
- **Found there:** `custody.md` said that work never stays unsaved for over 85 s, and `saved` showed 87. The document was wrong, and now calls that an aim. The judge
  has a rule for it since. Seed 906 came to 81 s, and the small models to 11 s.
- In neither large run did an expert move 33 versions while a ticket was held, so they say nothing of stale gradients.
- **Seed 902:** three calls of one client, in the same second, ended after 3.01 to 3.08 s. Its process was not being run for longer than they were late. Nothing else was amiss.
- **Seed 905:** 10 joins began within 3 s of their owner's waking, and the slowest took 5.3 s. That is a small sample.

**Run 5** had seven machines of two cores with two nodes each, and two with four clients and two joiners. They were 200 ms apart, with 0.5% loss, packets of 1,500 bytes and no cap on the
rate. Experts were 1.2 MB and the larger shards 68 KB; that model had been tried for a minute on loopback, with two restarts and no violation. In order: an owner returned empty; two nodes were paused and two
returned stale, aimed at an owner and the leader; two machines and two clients were cut off for 32 s; one machine lost power, then all, and all again a minute later; and the founder's machine was destroyed.
73 saves were followed by a new owner, 44 restored weights were compared with the saved ones, and 253 gradients were sent too stale. The unsynced file came back
empty from all 15 power cuts. Work stayed unsaved for 20 s at most after the faults, and the export scored 1.98 bits per byte.

### Seed 906 again

ba87d5f has the client repeat a small call to a host that didn't answer the last one. Client and binary were built from it, and seed 906 was run once more, to its end,
under the same rules. Beside it ran the plain form with a new seed. **Neither passed, and nothing here shows that the late join is mended.**
Nor is it a fair comparison: a full-size lab run began in the same second, on all cores. The first 906 had a load of about 50 at its miss, and 23 at the median.
Now the median was 84, on 32 cores, and the machine's own host withheld about a fifth of their time when we looked.

| seed | form | commit | peak load | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 906 | as before | ba87d5f | 108 | 21,669 | 3.71 | 565 | 24.5 | **5 late joins, 2 late calls**; the rule on the export's age objected |
| 907 | faults, no trainers | ba87d5f | 108 | 18,677 | 4.01 | 556 | 24.7 | **9 late calls** |

Joins that no fault excuses, in seconds:

| run | joins | median | p99 | slowest | over 10 s | after the last fault: median, p99, slowest |
| --- | --- | --- | --- | --- | --- | --- |
| 906, fb181c0 | 417 | 4.01 | 7.03 | 10.44 | 1 | 4.49, 8.93, 10.44 |
| 906, ba87d5f | 447 | 5.37 | 10.63 | 12.15 | 5 | 5.06, 8.45, 8.77 |
| 907, ba87d5f | 476 | 3.32 | 8.42 | 8.94 | 0 | 3.35, 5.17, 5.78 |

- **Promise 5.** Three of the five misses were the first newcomer's, before any fault, and two came between faults. They took 11.3 to 12.2 s, and the joiners' 0.4 to 0.5 s
  of waiting for a core doesn't cover that. Each had a timeout and at least one `Busy`; the old miss had two timeouts. Settled clients got only 16 to 46% of their calls to those experts answered in the same seconds.
  In all, 10% of forward calls ended `Busy`, against 1% before. That fits starved owners, but the record can't rule out that the repeated calls add to it.
- **Promise 3.** 47 calls in 906 and 31 in 907 ended after 3 s. For 45 and 22 of them the caller's measured stalls cover the excess. For the other 2 and 9 they don't, so those stand as violations.
- **Promises 1, 2 and 4 held in both,** as did the 30 s for dead records. But in 906 no gradient got 33 versions stale.
- As in seed 904, the export lacked work that was 60 s old when it ended, now for 69 parts. It took about 160 s, and had work from after the blackout for all 103. Work stayed unsaved for 83 s at most.
- homelinks delivered 1.4% and 1.3% of packets late, where it allows itself 1%, so neither run could have been a pass.

**Both were then made once more,** unchanged and with no lab run beside them, by the author of the change. They still shared the machine with each other and, at first, with unit tests.

| seed | commit | peak load | calls | slowest, s | joins in time | unexcused joins: median, p99, slowest | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 906 | ba87d5f | 49 | 27,443 | 2.72 | 582 | 4.19, 6.08, 6.19 | no violation, but **inconclusive, and its export failed** |
| 907 | ba87d5f | 49 | 23,758 | 2.74 | 550 | 3.01, 4.43, 4.89 | no violation, but **inconclusive** |

homelinks delivered 4.3% and 2.6% of packets late, so the judge passes neither. `Busy` was 0.3% of 906's forward calls, so the repeated calls are not what raised it. The slowest join fell from 10.44 s to 6.19 at about the same load, but
that is one run of each. **Starved owners do make joins late,** by this judge's reading, in which `Busy` is no answer.

**The export gave up after six minutes,** saying that every holder of an expert was away. They were not known to be. We think that it starved itself: it fetched three experts at once, a slow fetch is made from all four
holders, and twelve transfers on a slow link each get less than the 125 KB/s that one is allowed. It now fetches large experts one at a time, and shards by their own size. **That has not been run on home links.**

## Before the last round

A fourth reading of the documents, again without the implementation. The old records were judged again; no swarm was run.

**The rule on an export's age was wrong for large parts.** It wanted all work that was 60 s old when the export *ended*. But an export holds each part's last save as of
when it read that part, and one that takes 160 s would have needed work done 100 s after it began. Nor is 60 s promised of large parts. The rule is unchanged for small experts.
With experts of over 2 MB it now wants all that was 85 s old when the export *began*: the documents' aim, and not the 120 s of the speed target. It used to skip a part that
had just changed hands, and no longer does. Seeds 904 and 906 lose their 97 and 69 complaints, and still fail: 904 for work unsaved for 87 s, and 906 for its late calls and joins.
The bound of 85 s on `saved` stays, though it is more than is promised.

**No large gradient had been 33 versions stale,** because those experts made 0.25 to 0.45 versions a second and tickets were held for 60 s. Holding longer is not enough, since
a ticket [expires after 90 s](claims-and-overload.md#memory-in-a-storm), and the judge would have counted that refusal as a test of staleness. It now needs a refusal as `Stale`; the four small records
that we still have had 402 to 830. In seed 904 the experts that got the most late gradients moved slowest, so we guess that prompt ones speed an expert up. The form now sends one expert 8 of those a second.

| gap | now |
| --- | --- |
| A failed export only made a run inconclusive, and one that hung would have hung the check | Both are violations, and the time is recorded. |
| The export used whatever link the joiner drew | A second runs on the slowest of 100 spare links. The other hosts' links are as they were for each seed. |
| `expert_weights` could fail every time but once | None may fail from 60 s after the last fault, and four are made on that slowest link. |
| Only an export's version numbers were read | Its experts are compared with what clients got from the same versions. |
| Lost text was seen only if a node said so | `founders` looks for each piece in the living nodes' folders. |
| A node that never answered `status` after the last fault was excused | It is a violation, unless the node is down. |

### A second reader's view of those changes

They accepted the new rule on an export's age, and noted that the large form's `--settle-s` went from 60 to 90, so that it has 30 s more of calm. They also found that **two rules had become looser by accident.**
"In trouble at the end" and "training didn't resume" read a node's last `status`, which now came after the downloads on the slowest link, and so gave a swarm longer to recover. Both now also read the last one
before the model is taken, and each has a planted test. Every verdict below is by that judge.

## The last round

Up to [the final code](#the-final-code), the client was built from 321231d. Up to three runs shared the machine with a lab run, and its host withheld up to a quarter of the cores' time when we looked. The large form ran with no other.

| seed | form | commit | peak load | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 53 | founders | 321231d | 13 | 20,764 | 2.60 | 471 | 25.3 | held |
| 27 | founders, the leader hunted, 45 s later | 321231d | 24 | 24,897 | 2.60 | 672 | 25.2 | **two experts were lost, and both exports failed** |
| 911 | faults, training | 321231d | 24 | 26,400 | 2.60 | 547 | 24.6 | held |
| 906 | faults, `loom` with 2 layers | 321231d | 47 | 37,485 | 2.82 | 697 | 23.6 | no violation, but **inconclusive**: 5.0% of packets late |
| 53 | founders | e3888de | 47 | 19,406 | 2.68 | 494 | 24.9 | held |
| 27 | founders, the leader hunted, 45 s later | e3888de | 47 | 23,529 | 2.62 | 688 | 24.6 | held |
| 911 | faults, training | e3888de | 47 | 25,490 | 2.71 | 558 | 25.1 | held |
| 907 | faults, no trainers | e3888de | 32 | 26,385 | 2.62 | 542 | 24.2 | held |
| 912 | recovery | e3888de | 32 | 26,830 | 2.64 | 343 | 24.7 | held |
| 913 | strain | e3888de | 32 | 26,997 | 2.62 | 520 | 22.5 | held |
| 914 | waking | e3888de | 33 | 27,973 | 2.61 | 3,212 | 24.4 | no violation, but **inconclusive**: no host was long dead |
| 915 | faults, 40% behind NAT, dense joins, relays killed | e3888de | 33 | 40,103 | 2.66 | 4,884 | 24.5 | held |
| 906 | faults, `loom` with 2 layers | e3888de | 32 | 40,556 | 2.72 | 679 | 23.6 | no violation, but **inconclusive**: 1.1% of packets late |
| 906 | the same, on a quiet machine | e3888de | 20 | | | 704 | | held |
| | real machines, run 6 | e3888de | 2 | 43,719 | 2.63 | 2,385 | 25.5 | held |

- **Seed 27 lost two experts.** 69 s after 15 newcomers had joined, they were the only 2 of the 52 parts that clients ask about with all four copies still on founders. Those four died for good 15, 20, 25 and 30 s
  after the first founder, the owner third, and no save came in between. That is beyond the two crashes of promise 1, and no answer was wrong: the leader said that two parts were waiting, and so did `export`. But a run
  is said to outlive its founders, so the verdict stands. e3888de [puts one copy outside the owner's crowd](placement.md#one-copy-outside-the-crowd). With it no such part was left on founders alone when they began to die.
  **That is one run,** and a seed doesn't fix who follows whom on the ring, so it might have held without the change. In both runs of seed 27 a newcomer soon led, which ends the hunt.
- **The text outlived the founders** in all four runs: the rarest piece had 9 or 10 copies.
- **Seed 914** says nothing of dead records. The one node that this form stops before the blackout was down for 30 s, just too short; seed 905 had 3 such lookups by luck. The form now stops an owner, and for 20 s longer. All else held, and 8 joins
  began within 3 s of their owner's waking. A run of the new form with this seed was broken off with no result, as was one of seed 917.
- **Seed 906** now exports all 103 parts, in 74 to 87 s, also on a link of 11 Mbps and 451 ms. 571 and 438 gradients were refused as `Stale`. Work stayed unsaved for 85 and 83 s, **which leaves nothing to spare** against the judge's 85.
  The slowest join that no fault excuses took 8.6 and 6.2 s. From the second run on, homelinks had two cores of its own, kept from halting by an idle loop.
- **The large form first exited with 0** on the fourth start of seed 906 in this round. Two starts were inconclusive, and one was broken off with no result. It had 24,193 gradients, of which 709 were sent too stale and 681 refused as `Stale`,
  and 55 lookups with a long-dead host at stake. Work stayed unsaved for 82 s at most, the exports took 82 and 73 s, and the slowest download 8 s. Its record is lost, hence the empty cells.
- In the small forms, the slowest such join took 7.0 s, and the exports that worked took 3 to 7 s. Seed 913's storm got 1,517 answers, 1,315 refusals and 33 timeouts.

**Run 6** had the faults of run 5, with the `tiny` model and 48 experts, on virtual machines of one core: seven with two nodes each, and two with four clients and two joiners. They were 200 ms apart,
with 0.5% loss, packets of 1,500 bytes and no cap on the rate. The client was built from 321231d, whose code for it is the same. In order: an owner, who was also the founder, returned empty after 42 s;
an owner and the leader were paused for 20 s; an owner and the leader returned with disks a minute old; two machines and two clients were cut off for 32 s; one machine lost power for 36 s, then all seven,
and all again a minute later; and the founder's machine was destroyed. 140 s of calm followed. 183 saves were followed by a new owner, 105 restored weights were compared with the saved ones, and
227 gradients were sent too stale, of which 216 were refused as `Stale` and none was taken. 216 more joins were late or failed, each excused by a fault. The unsynced file came back empty from all 15 power cuts.
Work stayed unsaved for 10 s at most after the faults. Two exports took 2 s each and had all 77 parts, and the one that was scored gave 1.96 bits per byte. It was made once, and says nothing of large parts.

### The final code

edf861c has the network's thread [work in shorter turns](a-starved-node.md), and mends two bugs that the simulator found, in `leave` and in a council's seating. Client and binary were built from it, and each form was run once, with a new seed. No rule or form was changed.
The small forms ran two at a time, beside lab runs. The large form ran on a quiet machine, with homelinks on two cores of its own as before. homelinks delivered at most 0.01% of packets late.
**Run 6, on real machines, was not repeated on edf861c.**

| seed | form | commit | peak load | calls | slowest, s | joins in time | dead host last returned after, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 921 | faults, training | edf861c | 46 | 26,832 | 2.61 | 538 | 25.4 | held |
| 922 | waking | edf861c | 46 | 31,564 | 2.62 | 3,428 | 25.0 | held |
| 923 | founders | edf861c | 37 | 20,717 | 2.62 | 494 | 24.4 | held |
| 924 | recovery | edf861c | 37 | 27,737 | 2.61 | 387 | 24.6 | the five held; **text was lost** |
| 925 | strain | edf861c | 33 | 27,410 | 2.61 | 528 | 21.7 | held |
| 926 | faults, no trainers | edf861c | 33 | 27,508 | 2.61 | 576 | 24.3 | held |
| 927 | faults, 40% behind NAT, dense joins, relays killed | edf861c | 74 | 41,735 | 2.62 | 5,017 | 24.8 | held |
| 928 | faults, 26 nodes, 1,152 experts | edf861c | 74 | 30,916 | 2.61 | 564 | 25.4 | held |
| 929 | 12 nodes, no trainers, `--all-stale` | edf861c | 65 | 26,787 | 2.61 | 528 | 23.5 | broke, as it must |
| 930 | faults, `loom` with 2 layers | edf861c | 13 | 44,390 | 2.63 | 704 | 25.1 | held |

- **Seed 924 lost 3 of the 150 pieces of text.** Its first fault destroyed 5 of the 24 nodes at once, the organiser's among them, 57 s after the swarm began. The text was still spreading: by the files' times, a piece had 5 copies
  at the median, and 30 had 3 or fewer. The lost three were on the organiser's node and two other victims. Within 45 s all 19 survivors said so, and training went on. Both recoveries worked, and no save was lost.
  The form picks its victims to spare the saves, but not the text. Still, no node may be in trouble at the end, so the verdict stands, and the seed was not run again. Nothing in the record points to edf861c, but no older build was compared.
- **Found there:** every piece had left the organiser's node 5 s before. The [organisers' guide](../docs/organisers.md) let that machine go at that point, and said that 8 members keep each piece from then on. But some pieces had only one other
  copy, and 131 had fewer than 8. Half a minute later, all that survived had 8. The guide now says to wait.
- **Seed 922** is the first run of the stricter `waking` to reach its end. It had 65 lookups with a long-dead host at stake, and 10 joins began within 3 s of their owner's waking.
- **Seed 929** takes every disk back a minute, as seed 8 did. The judge objected on saves (70 times), versions (24), gradients (3), one join, the roll call (4) and downloads (37). The rules on saves, versions, gradients and joins
  found nothing before that blackout. The late join began 12 s after it and took 10.7 s: an epoch had been granted again to the same node, so the judge saw an owner that had never been away.
- In the other eight small runs, the slowest join that no fault excuses took 6.6 s. Exports took 3 to 7 s, and 14 and 22 s for the 1,205 parts of seed 928. Work stayed unsaved for 31 s at most there, and 21 s elsewhere.
  Seed 925's storm got 822 answers, 1,948 refusals and 112 timeouts. In seed 923 the rarest piece of text had 9 copies.
- **Seed 930,** the large form, held at its first start. 485 gradients were sent too stale, of which 473 were refused as `Stale` and none was taken. The slowest join that no fault excuses took 5.8 s. The exports took 42 and 89 s,
  and the slowest download 9 s. Work stayed unsaved for 83 s, again close to the judge's 85.

**The lab, judged again,** at edf861c. `history.py` agreed with it on every promise and on the report, for `home` with 64 nodes (seed 601; 2.6 million calls, and no gradient sent twice).
`rescore.py` gave 1.884 ± 0.013 bits per byte against a reported 1.921. As both times before, the reported figure is 0.03 to 0.04 higher.

## Founders that die leader first, again

[A council now outlives that](keeping-a-majority.md#when-the-leader-dies-first), so it is the only form of `founders`. These runs are of code from just before `4f64467`, with the first 30 MB of the corpus, on a machine shared with much else.

| seed | peak load | calls | joins in time | the council | verdict |
| --- | --- | --- | --- | --- | --- |
| 22, which once lost it | 67 | 50,432 | 505 | lived | held |
| 1301 | 68 | 49,793 | 481 | lived | held |
| 1302 | 137 | 51,672 | 516 | lived | **8 late joins, and 21 of 121 pieces of text lost** |

A first start of seed 22 hung in the check itself, which copied a folder that a new node had yet to make.

Neither failure of 1302 is mended. The organiser had a 15 Mbps uplink, which training also used, and died 90 s after it began; we don't know whether its `status` had yet called that safe. Four pieces were reported lost first, and 17 more later.
The late joins began within seconds of the experts' return after the blackout, and were told for 20 s that some had no owner, while other newcomers reached those. Our guess is that a reader stays with the one keeper that it is connected to,
which lacked the record. The same story on virtual time, with a join every 2 s, didn't show it.

## Not covered

- Physical disks. The virtual machines' power cuts tear no block, and any sync there also saves all new names, so a missing sync of a folder would go unseen.
- edf861c on real machines. Experts of 3 MB on real machines at all, or a pass with them on a busy machine.
- What the shorter turns were made for. No client stalled for even 0.1 s in its runs, so they don't show that a starved caller now keeps its deadline.
- More than one seed of each form on edf861c, and so a run of `recovery` on it that exits with 0.
- Text that is still spreading when its holders die. Seed 924 met that by chance, and no form aims at it.
- Hostile members, wrong clocks, full disks, a loss of every copy that lasts until it is reported, and faults aimed at any council but the first.
- `saved` has no deadline: it took up to 40 s while its council had no leader within reach.

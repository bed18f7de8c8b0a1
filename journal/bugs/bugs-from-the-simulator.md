# Bugs that the simulator found

**Decision.** A failing seed is to be traced to a cause and fixed in the node, unless the simulator was wrong, and the
race becomes a scripted test that forces it. [Seventeen](#the-releases-seeds) were not, by 1.0.0-rc.1. Of the first 64 seeds, 10 failed. After the first fixes, between none and
six of each 2,000 new seeds did. Nearly all were failures of availability, where each crate was doing just what it was
meant to do. But two broke the wording of promise 1, and once faults could last for hours, two bugs lost a save.
[Seeds with hostile members](../checking-the-trust.md) came later.

## An owner stopped answering when its council had no leader

*Seeds 0, 39, 42 and 55.* An owner served only under a 30 s lease from its leader. When a majority of the voters was
down for longer, every lease lapsed and healthy owners refused every call, which breaks promise 5. Only the last of
these options was built:

1. **Call it excused,** since the owner has stopped "running" the part. Then a node could excuse itself, and the check
   would be worth little.
2. **A longer lease.** Any figure would have been fitted to the length of the drawn faults.
3. **A caretaker.** An owner that hears its peers but no leader goes on serving. It can't save, and it stops as soon as
   a leader tells it to.

The price is that an owner can't tell a dead majority from a partitioned one. So an owner that is cut off *together with
other nodes* goes on serving them after it has been replaced, and what it learns is thrown away. Two tests had asserted
that it stops within 30 s. We made them assert that it saves nothing and stops within the 10 minutes that a caretaker
then had. A second reader found both as strict as the new rule allows.

That fix led to six more bugs:

| seeds | bug | fix |
| --- | --- | --- |
| a scripted test | An owner that could hear but not be heard also became a caretaker. | A caretaker's own calls must be answered. |
| 4108, 4167, 4375 | So the last running node refused its callers, since only members' answers counted. | A client's reply counts too. |
| 4569 | **Broke promise 1's wording.** A node was paused while starting a part. Its successor saved, the council lost its majority, and the sleeper woke and served as a caretaker. Nothing saved was lost. | A part whose start may have spanned a sleep waits for a leader's answer. |
| 55 again | Our first fix for 4569 asked that of every part. | Only of those parts. |
| 30462 | That guard was still too wide: an heir that was paused a tenth of a second after it began to serve refused calls for 19 s. | A part that has once served is like any other. |
| 28, 38, 41 | Caretakers stopped after 10 minutes. | `8d15567` removed the timer. |

## Saves

| seeds | bug | fix |
| --- | --- | --- |
| 96, and two more of the first 240 with long absences | **A save was given up after 10 minutes.** Until `45ac53f` no fault had outlasted 45 s. | [No timer gives up a save](../waiting-for-holders.md) (`8d15567`). |
| 2268 | **A recovery went on from an older save, and said nothing.** A save was committed 0.2 s before its four holders died, with the council's majority. The surviving voters answered from what they had applied, which trails the log. | They replay their whole log. An uncommitted entry does no harm, since its copies were synced before it was proposed. |
| 14601 | **Broke promise 1's wording.** An heir that was cut off finished fetching a shard a quarter of a second after its successor had saved, and served it. Nothing saved was lost. | First a timer of 7.5 s, and then [the council's confirmation](../waking.md#an-heir-that-begins-after-its-successor-has-saved). |

## A node that said it had handed over, and hadn't

*Seed 120464.* Three newcomers had just become voters when the power failed. They came back and were told to leave
before the council had a leader. Each left at once, and the council never recovered. It looked like the known need for
seven voters of nine, but `leave` may take a minute and these took no time at all. A node counted itself as needed only
once a leader had polled it. The guide lets its folder be deleted after `leave`, so Ctrl-C just after a restart could
have lost a copy. Until a leader has spoken, a node now goes by what its disk holds.

Our first test for this demanded that the leaver be on no list of holders, and failed: a holder is rightly let go while
three others stay, and is listed until the next save. It now demands three live copies. A second reader agreed, and
noted that no test makes a restarted leaver wait for a new copy.

## Councils

| seeds | bug | fix |
| --- | --- | --- |
| 32, 46, 61, 212, 259, 279, 292 (about one in forty); 12 stalled similarly | After a total power cut, two voters came back with empty disks. Their votes elected a leader that needed their acknowledgements to commit, but could invite them back only after a commit. | A leader invites them before it has committed anything. |
| 1761 | A leader that could send but not receive found all its members dead just before it stepped down, and proposed new owners. Its successor committed those entries, and rolled healthy owners back. | A leader plans nothing unless it has lately heard a majority. |
| 1761 again | Two voters had full disks and two were cut off, so the council shrank from nine to five. Then two lost their disks and one died, which nine would have survived. | A voter with a full disk stays until it is replaced. |
| 209 | That fix was too narrow. Three absent voters were removed in the same change that added their replacements as learners, which left six for a few fatal seconds. | Any voter stays while a replacement is on the way. |
| 3056 | Raft syncs entries, but not the commit index. An idle council that had grown from six to nine woke from a power cut still in the joint configuration, and needed an old voter that was gone. | A voter syncs as soon as it has applied a configuration change. |
| 4295, 6160, 7030, 13448 | A council shrank, lost voters for good, and then had too few to restart. | [It shrinks later](../keeping-a-majority.md#when-nobody-can-replace-a-voter). |
| 121834 | A member may replace a voter only if they started 4 s apart. The leader's estimates of their ages jittered around that, so it added and removed one learner every 2 s for ever. We found it by reading. | Ages come from a node's first report. |
| 3072 | Four of nine voters died and a fifth was on probation. It still answered heartbeats, so the leader stayed, and its polls hid that saving had stopped. | A leader steps down after 30 s without a commit. The council is still stuck, but says who is awaited. |
| 3123, 3156 | A node that led two councils transferred both to the same voter, which did the same 6 s later, for ever. | A node keeps the lowest-numbered council that it leads. |

## Handovers

| seeds | bug | fix |
| --- | --- | --- |
| 50, 105, 206, 239 | A part was unreachable while it moved, so a join was half a second late with no fault at all. We first blamed a bootstrap node that was recovering from a partition. | We could have excused it. Instead the old owner, whose frozen weights are the heir's, answers forward calls until 6 s after it has let go. |
| 32987 | The heir and most of the council lost power a second after a handover, and the old owner stopped after its 6 s. | It answers until it finds a newer claim in the DHT. |
| 2340, 2164 | The heir died and the part came back to its old owner, which dropped the old weights before it was confirmed. Or the owner slept through the handover and its lease lapsed. | A part that was handed over needs no lease, and answers until its heir is listed or confirmed. |

## Joins and the network

| seeds | bug | fix |
| --- | --- | --- |
| 1893 | An owner whose clock jumped refused calls until its lease was renewed, and the client avoided it for 3 s after each refusal. | With no other claimant, the client asks again. |
| 1513 | The same, but the call spent its deadline looking for a successor. | That search gets 1.2 s. |
| 1937 | Three calls timed out before the newcomer had dialled the owner. A first lookup was being cancelled at each call's deadline. We didn't confirm that this was the cause, since the seed had stopped failing. | A lookup outlives its caller. |
| 1591 | A relay was paused for 2.5 s, and the connection flapped between two relays eight times in under 4 s. That was a bug, but not the cause: calls were rereading a record that they already had. | Both ends favour the same relay, and a client calls a remembered owner at once. |
| 1411, 1723 | A client that gets no answer tries a rival claimant, who is nearly always a dead predecessor. Each cost 2.6 s. | A rival is called only after it has answered a handshake. |
| 6453, 6881, 7512, 10450, 11370 | Joins were stuck in several ways. | [Late joins](late-joins.md). |
| 14137 | A flipped bit in the address book made a node write to port 4001, which the reachability test comes from. So it passed the test behind NAT, and took no relays. We got there by elimination. | The address book has a checksum. |
| 40987 | A node lost its run file and address book, and dialled its invite's dead address for ever while four members were connected to it. | It also asks those who have called it. |
| 1280, 1292 | A partition of over 15 minutes split the DHT for good, since each side forgot the other. | A node keeps trying its silent *neighbours*, so about ten nodes dial each lost address. Two sides of over ten nodes that have *all* restarted still stay apart. |
| 8399, 8649, 8799, 8849, 8949 | The sum of no floats is minus zero, so a host with its first expert wanted minus infinity rows. | Fixed; the bug was a few minutes old. |

## Checks that we loosened

*Seeds 288 and 1388.* A node can't tell a forward jump of its wall clock from a sleep, so it distrusts its lease and
refuses calls for 3 to 4 s. These two joins missed by 0.2 s and 0.1 s. Serving before the renewal would also let a
deposed sleeper answer, so we kept the refusal. The promise excuses a miss while any fault acts on the owner, but our
checker had let no clock fault count. It now excuses a clock that jumps during the join. **That is a check loosened
after it failed,** though not beyond the promise. A second reader agreed, since it does not excuse
[a jump on a DHT replica](../finding-experts.md#what-went-wrong).

These failures were the simulator's own:

| seeds | what it wrongly demanded | change |
| --- | --- | --- |
| 714 | An answer from a part that had no running owner, because no line of the history said so. | An owner writes `deposed` when its council stops it. |
| 1477, 1793 | Progress from six voters of nine after a power cut, where the design asks for seven. | It gives the organiser's `order recover` in exactly that case. A second reader had it also require that no majority can vote. |
| 7451, 20984 | That newcomers get in through other newcomers that had never got in themselves. We had suspected an invite with no address. | Such a node invites nobody. |
| 33634 | New versions of the trunk after both trainers had died for good. | In exactly that case a shard may stay at its version. |
| 1221 | Saves from two surviving nodes. | A seed leaves four. |
| 7 | Progress from a council that had rightly shrunk to five, and then lost one voter and restarted two. | The organiser could step in after one death. That was looser, and [was tightened again](../strict-again.md). |
| 500099 | Progress after the founder died as a council's only voter. | Faults waited for six voters. That too [was undone](../strict-again.md). |

## From seeds to scripted tests

We first kept 25 failed seeds as tests. But after any change to the node a seed takes another course, so nothing showed
that a test still met its case. Each is now a scripted test in the simulator's `tests/races`, which forces the case and
asserts that it occurred. Running them on other links showed one that had relied on luck. They weren't run against the
old code, except those for long absences, which failed with the six fixes taken out together.

Three other tests changed when quicker elections shifted their timing:

- The test of forged copies expected an audit to make room for four more, and one came when only three calls were left.
  Our first replacement misread that, and failed too. It now says that each call is accepted exactly if there is room.
- The test of an heir that finds no leader assumed that it still lacked its copy, and in one seed it had just loaded it.
  The test now checks that nobody has loaded the part, and needs a seed in which that holds.
- The test of a handover shared its client with a probe, whose answers could overtake its own. It now has its own
  client.

## Still open

- An owner that wakes from a long sleep among many dead nodes has taken 8.6 s to be found and to answer
  ([waking](../waking.md#an-owner-that-wakes-to-no-leader)).
- The simulator acts as the organiser when too few voters are left, but counts only the old configuration of a council
  that is changing. Where only the new one is short, it would report a stall that the design allows.

## The tally

Any change to the node reshuffles every seed, so one batch that passes says less than the rate over all batches. Seeds
are new unless marked "again".

| code | seeds | failed |
| --- | --- | --- |
| the first whole node | 0 to 63 | 10 |
| `c5f8941`; `d772998`; `dbfedce` | 0 to 1,999, each time | 8; 2; 0 |
| `dbfedce` | 2,000 to 3,999 | 1 |
| `14c040a` | part of 0 to 1,999 again | 2 |
| `bc828e8` | 4,000 to 5,999; 0 to 1,999 again | 2; 2 |
| `294c1f5` | 0 to 1,999 again; 6,000 to 7,999 | 0; 6 |
| `1cb8aee` | 8,000 to 8,999 | 5 |
| `296f4fe` | 10,000 to 10,599 | 1 |
| the new councils, before the fixes to joins | 20,000 to 20,999 | 1 |
| `1e10132` | 10,250 to 10,899, with a join every 2 s | 0 |
| `059d0e0` | 11,000 to 12,499 | 1 |
| `d03746f` | 13,000 to 14,999 | 3 |
| `bd03f75`; `76ee089`; `b9ad42c` | 15,000 to 16,999; 17,000 to 18,999; 21,000 to 22,499 | 0 |
| `d08e5a1` | part of 30,000 to 31,999 | 1 |
| `cdde51b` | 30,000 to 31,999 again; 32,000 to 33,999 | 0; 2 |
| `28da400` | 40,000 to 42,047 | 1 |
| `c13585b` | 50,000 to 52,024 | 0 |
| `494bc1c`, with the change to [waking](../waking.md) | 70,000 to 71,999 | 0 |
| `fb181c0`; `ba87d5f`; just before `321231d`; `e3888de` | 2,025 each, from 80,000; 90,000; 100,000; 110,000 | 0 |
| `d5b0a46` | 120,000 to 122,024 | 2, which fail on `e3888de` too |
| `edf861c` | 130,000 to 132,024 | 0 |
| before `8d15567`, with long absences | 0 to 239, drawn anew | 11: three lost a save, and the seven others that we read were late joins |
| before `4b87818` | 1,000 to 1,299 | 3 |
| `4b87818`, with several councils | 2,000 to 2,399 | 3 |
| `b80d757` | 3,000 to 3,399 | 3 |
| `64ae823`, with rollbacks | 4,000 to 4,599 | 3 |
| `4f64467` | 5,000 to 6,099 | 0 |
| by mistake, a build with the planted bug that gives up saves | part of 7,000 to 7,499 | 5, not replayed: three lost a save, and two stalled |
| `1e9c5c1` | 8,000 to 9,999; 11,000 to 11,399 with a join every 4 s | 0 |
| `f118997`, with hostile members | 911000 to 911299 | [3](../checking-the-trust.md) |
| `b790330` | 930000 to 930399 | [7](../checking-the-trust.md) |
| during the last mends of trust | 941000 to 941119; 942000 to 942059 | 1, a reversed gradient, which later code passes; 0 |
| about `64f4437` | 950000 to 950299 | 0 |
| `9e9b547` | about a third of 960000 to 960999 | 2. In 960166 a newcomer's only known address had changed, so it could never join. In 960328 a leader recorded no saves, and a rollback restarted the owners' wait, so they never accused it. |
| `c892159` | 2,032, from 971000 | [2](#the-releases-seeds) |
| `30348f0` | 2,024, from 981000 | 6, which fail on `c892159` too |
| `41bb574` | 2,008, from 992000 | 6 |
| `e1f0513`, the release | 512, from 995000 | 1 |
| `8daf1863`, 1.0.0-rc.3 | 2,000, from 55000000 | [9](../two-thousand-seeds-of-rc3.md) |

The batches of `d772998`, `dbfedce` and `bd03f75`, and those from `4b87818` to `4f64467`, were built from those changes
before a rebase, so not from exactly those commits.

## The release's seeds

**These 15 failures of 6,576 were not mended in 1.0.0-rc.1,** nor were the earlier seeds 960166 and 960328. The entries under
[Bugs](README.md) say what has been done since, such as [for the two councils that elected nobody](council-removes-its-majority.md).
Of the 15, none lost a save without an order, and the only wrong weights were a hostile owner's. For each stall we made the simulator's organiser give
`order recover` and `order give-up` without its usual scruples, and every one of those swarms then went on (974521 was only read).

| seeds | what happened |
| --- | --- |
| 982032, 993330, 995236 | Holders stored a `wreck` owner's noise, once after a long partition and twice in a shard's first seconds. It was never recorded as saved, and the owner was named. |
| 993531 | The same, but **the noise was saved.** It was the second save after an election, and a new leader believes the first two claims of time. |
| 992445, 992536 | One of only two trainers reversed its gradients, and the saved loss rose to 17. |
| 982305, 994103 | Four of nine voters were destroyed. **The other five should have gone on, but elected leaders only for a while, and then none.** We have not found why. One of the five in 982305 was a named suspect. |
| 984030 | After a blackout, a `coup` and voters destroyed, the replicas held different configurations and none could vote. |
| 983129 | A council still had only its founder, who came back with a stale disk. |
| 974521, 983262, 992355 | After a recovery, a part waited for a later save than any that survived: one whose holders had all been destroyed, or one that a liar claimed. That is by design, but the simulator's organiser won't give up a part whose last known save is at hand. |
| 974583, 984544 | Joins failed. In the first, the leader's uplink had been cut to 0.24 Mbps, and an heir served nobody for 13 s. In the second, four members could hear nothing and six changed their addresses. We didn't trace either further. |

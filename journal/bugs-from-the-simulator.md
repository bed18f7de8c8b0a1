# Bugs that the simulator found

The first 64 seeds ran minutes after the whole node first worked, and 10 failed. None lost a save, showed a version falling or applied a gradient twice, and no
later seed has, though one (4569, below) broke the first promise's wording. The rest were failures of availability, each in a place where each crate was doing just what it was meant to do.

## A running owner stopped answering when its council had no leader

*Seeds 0, 39, 42 and 55.* An owner served only under a 30 s lease from its council's leader. With a majority of the voters down for longer, every lease
lapsed, and healthy owners refused every call. The fifth promise has no excuse for that: the owner is running, and no fault acts on it. The `split` scenario can do
the same, whenever the smaller side of its partition happens to hold most of the voters.

The options, of which only the last was built:

1. **Call it excused**, since the owner has stopped "running" the part. Then a node could excuse itself, and the check would be worth little.
2. **A longer lease.** Any figure would have been fitted to the length of the drawn faults, and an owner that is cut off alone would linger as long.
3. **A caretaker.** An owner that hears its peers, and hears of no leader, serves on for up to 10 minutes. It can't save, and it stops as soon as a leader
   tells it to.

**The price:** an owner can't tell a dead majority from one on the far side of a partition. So one that is cut off *together with other nodes* goes on serving that
side after it has been replaced, for up to 10 minutes and not 30 s, and what it learns there is thrown away. No promise rests on its stopping. Two of custody's stories had
asserted the 30 s, and now assert that such an owner saves nothing and stops within the 10 minutes. A second reader found both
as strict as the new rule allows: they check the saved versions, which the old ones didn't, and that the caretakers do stop.

Our first version was wrong: an owner that could hear but not be heard also made itself caretaker. One of custody's stories caught it, and a caretaker must now be
answered too.

## A council elected a leader that could never commit

*Seeds 32, 46, 61, 212, 259, 279 and 292: about one in forty.* After a blackout, six voters came back with their logs and two with empty disks. The election counted the
empty ones' votes. But the new leader trusts restarted voters only once enough of them have its first entry, the empty ones had no seat to put it in, and seats were handed out only by
a leader that had committed something. The swarm stayed like that for good. It needs a blackout and lost disks within the same minute, which no story had combined.
A leader now invites empty voters back to their seats before it has committed anything. Seed 12 stalled in a similar state.

## A handover made a part unreachable for longer than a join may take

*Seeds 50, 105, 206 and 239.* Our first guess was a bootstrap node still recovering from a partition, because seed 105 had one. The calls said otherwise: in each, the
part was moving to a node that had just come back. In seed 239 the old owner had frozen it by 102.2 s, its heir had it at 107.6 s, and the newcomer was answered at 110.5 s, half a second late.
No fault was involved, so this could have struck any run in which a node joins.

Between the freeze and the heir there is arguably "no running owner", and the checker could have been taught to excuse it. We closed the gap instead. A frozen part's weights are exactly
those that its heir starts from, so the old owner now goes on answering forward calls, and stays listed until 6 s after it has let go. Only gradients are refused. Trainers also go on pulling
a trunk shard while it moves.

## A deaf leader deposed healthy owners

*Seed 1761.* A partition let a leader send but not hear. It found all its members dead a moment before it stepped down, and proposed new owners for their parts. The proposals got out, its successor
committed them, and healthy owners were rolled back to their last save in favour of a node that was cut off. A leader now plans nothing unless it has lately heard a majority of the voters.
`a_leader_that_goes_deaf_deposes_nobody` fails without that.

## A council shrank itself to death

*Seed 1761 again.* Two voters' disks were full for half a minute and two were cut off, so the council removed all four, and went from nine voters to five. Seconds later two of the five lost their disks and one died,
which nine would have survived. A voter that is alive with a full disk still remembers everything, so it now stays until it has been replaced.

## Two slow joins

*Seed 1893.* The owner's calendar was set forward, which looks like a sleep, so it refused calls until its lease was renewed. After each refusal the client shunned it for 3 s, though nobody else claimed the part.
A client with no other choice now asks the proven owner again.

*Seed 1937.* Two nodes died as a newcomer joined, and three of its calls in a row timed out before it had dialled the owner. Runs of `routers` showed at the same time that a cold lookup was dropped at each call's deadline
and begun again from nothing; it now outlives its caller. We didn't confirm that this was the seed's cause, because the seed had already stopped failing after an unrelated change.

## A join through a relay that slept

*Seed 1591.* The newcomer reached the owner through a relay, which was paused for 2.5 s, and its calls went on timing out after the relay was back. The log showed the connection changing between two relays eight times in under 4 s, as
each end followed the other. That was a bug, and both ends now favour the same relay; but it wasn't the cause, and the seed still failed. The calls were spending their whole deadline reading the owner's record afresh, though they had
one that was in date. A client now calls a remembered owner at once, and the call that had timed out took 1.0 s.

## Two failures were the simulator's own

*Seed 714.* A paused owner was deposed, and its successor died before starting. The part had no running owner, which excuses a missed join, but no line of the history said so. An owner now writes `deposed` when its council stops it. A
handover writes no such line, so a gap like the one above would still count.

*Seeds 1477 and 1793.* In 1793, three voters left for good during a blackout, which left six of nine where the design asks for seven. The swarm rightly waited for its organiser, and the simulator wrongly demanded progress. It now
plays the organiser in exactly that case, and then demands progress as before. A second reader had it also require that no majority can vote, so that it can't mask a broken election.

## Two of them came back

A later batch of 2,000 found a cousin of two of these.

*Seed 209.* Three voters were down for a while, and the council removed them in the same change that invited their replacements. For a few seconds it had six voters, and in those seconds two lost their disks, and soon one
died. Keeping only voters with full disks had been too narrow: any voter now keeps its seat while a replacement is on the way.

*Seed 1513.* The owner refused calls while it had no lease, and the call that would have found it serving again spent its deadline looking for a successor, among keepers that were cut off. That search now gets
1.2 s before the proven owner is asked again.

## An idle council forgot that a change of roster was over

*Seed 3056.* Raft syncs entries, but not the news that they are committed. A council that had just grown from six voters to nine, and had saved nothing since, woke from a blackout in the middle of that change. It needed
all of the old six, and one was gone for good. A voter now syncs as soon as it has applied a change of roster.

## One that we didn't fix

*Seeds 288 and 1388, like 1893 before them.* When an owner's calendar jumps forward, the node can't tell that from a sleep, and rightly distrusts its lease. It refuses calls for 3 to 4 s, until its leader has renewed it, and these
two joins missed by 0.2 s and 0.1 s. The client's fix for seed 1893 had only shortened the delay. Serving again before the renewal would end it, but would let an owner that really had slept, and been deposed, answer too; we kept the refusal.

The contract excuses a miss while any fault acts on the owner. Our checker had been stricter, and let no clock fault count. It now excuses a clock that jumps during the join, and still not one that is steadily wrong. That is a
check loosened after it failed, though not beyond the contract. A second reader agrees: it excuses only a jump on the owner, the bootstrap node or the probe, and so not
[one on a record's keepers](finding-experts.md#what-went-wrong).

## A caretaker served a part that it had never been confirmed in

*Seed 4569.* A node was paused as it started a part. The council gave the part to another, which saved it, and then lost its majority. The sleeper woke, finished starting, found no leader, and answered a newcomer as a caretaker. Nothing
saved was lost, but an owner had begun after a save without descending from it, which the first promise forbids. The caretaker had opened this hole. A part whose start may have spanned a sleep is now served only once a leader has answered the node again. Our first fix
asked that of every part, and seed 55, kept from the first bug, failed at once.

## Calls wasted on dead predecessors

*Seeds 1411 and 1723.* So that an impostor can't hide an owner by stalling, a client that has had no answer from the newest claimant tries a rival. But a rival's claim is nearly always the record of an earlier owner. In 1723 the first, cold
call timed out, and the next two spent 2.6 s each on nodes that had left. A rival now gets a handshake in the background, and a call only once it has answered that.

## Councils that shrank before a blackout

*Seeds 4295, 6160, 7030 and 13448.* A council shrank, lost voters for good, and then had too few to start again. See [keeping a majority](keeping-a-majority.md).

## Joins that were stuck

*Seeds 6453, 6881, 7512, 10450 and 11370.* Here we stopped mending one seed at a time, and measured all joins. See [late joins](late-joins.md).

## Two newcomers that invited each other

*Seeds 7451 and 20984.* We had suspected an invite with no address. In 7451 it had one: two of a crowd came during a blackout, and each was dealt the other's. In 20984 the inviters had been up for 10 s, all of it in a blackout,
and soon left. A node that has never got in can't print an invite, so the fault was in the director, which the simulator and the lab share. A node that came while no member was running now invites nobody, so the next
newcomer gets members' addresses, dead as they are, and must get in when they return. Join probes are dealt what they were before.

## An heir that began after its successor had saved

*Seed 14601.* This broke the first promise's wording, as 4569 had, and needed no sleep. A node was given a shard and then cut off. It finished fetching it 8 s later, a quarter of a second after its successor had saved, and served it
under a lease that was still good. Nothing saved was lost. An heir now takes up a part only if its leader has spoken within 7.5 s, the silence after which the part would be given away. That rests on a clock, so it narrows the
gap and doesn't close it; what keeps the saves safe is still that such an owner can't save. [Waking](waking.md#an-heir-that-begins-after-its-successor-has-saved) says why it stays so.

## A flipped bit made a node think that strangers could reach it

*Seed 14137.* A node behind a router restarted with a corrupt disk, passed the test of reachability, took no relays, and was out of every newcomer's reach for good. Its router admits the test only if the node has written to the port
that it comes from, 4001, which is one bit from the 4000 in its address book. We got there by elimination, and didn't see the packet. The book was the one note with no signature, and now has a checksum.

## An owner that slept just after starting

*Seed 30462.* The guard of seed 4569 was too wide. An heir began serving, was paused a tenth of a second later, and woke to a council with no leader. No leader had answered it since its start, so it would not be a caretaker,
and refused calls for 19 s. But that start hadn't spanned the sleep. A part that has once served is now treated like any other.

## An heir that died with its council

*Seed 32987.* A part was handed over, and a second later the heir and most of the council lost power. The old owner answered for its 6 s and stopped. The part then had no running owner, which would excuse a join, but a handover writes no line to say so.
We could have added that line. Instead the old owner, which has exactly the saved weights, now goes on answering forward calls until it finds a newer claim in the DHT, for up to 10 minutes.

## A swarm with no trainers

*Seed 33634* was the simulator's own. Both trainers died for good, and it still demanded newer versions of the trunk. In exactly that case a shard may now stay at its version; it must still have three good copies, and experts must still move on.

## A node that everyone could reach, and that couldn't get in

*Seed 40987.* Corruption took a node's papers and its address book, and the one address in its invite moved. Four members remembered it and were connected to it, while it knocked at the dead address for ever.
It now also knocks on those who have called.

## A node that said it had handed over, and hadn't

*Seed 120464.* Three newcomers had just been given seats when the power failed. They came back, and were told to leave before the council had a leader again. Each left at once, and the council never recovered.
It looked like the known limit that a council needs seven of nine after a blackout. But `leave` may take a minute, and these took no time at all. A node counted itself as needed only once a leader had polled it, so one that had
just restarted reported success with its seat and its copies still on its disk. The guide says that the folder may then be deleted, so this could have lost a copy, and it needs no blackout: Ctrl-C just after a restart is enough. Until a leader has spoken, a node now goes by what its disk holds.

Two new stories fail without that. Our first draft of one demanded that the leaver be on no list of holders, and failed: a holder is rightly let go while three others stay, and is listed until the next save. It now demands three live copies.
A second reader agreed that the draft was wrong, and noted that neither story makes a restarted leaver wait for a new copy.

## A council that invited and dropped one member for ever

*Seed 121834.* A member may take another's seat only if they began 4 s apart. The leader took each one's age from its last report, and reports differ in age by up to a poll. After a blackout two had begun about that far apart, so one
seemed worth inviting while it had no seat, and not worth seating once it had caught up: a change of roster every 2 s, for good. Nothing was lost. Ages now come from a life's first report, as placement's already did. We got there by reading, and the seed then passed.

## What long absences and several councils found

Until `45ac53f` no fault outlasted 45 s, and one seed in 50 had two councils. Within 2,000 seeds of [changing that](simulator.md#absences-of-hours), these came up. The stories for all but the first failed with the six fixes taken out together, and pass with them.

**A save was given up after 10 minutes** (seed 96 and two more of the first 240), **and caretakers stopped after 10 minutes** (28, 38, 41). Both were timers that no fault had lasted long enough to reach. `8d15567` removed them.

**A partition of over 15 minutes split the swarm for good.** *Seeds 1280 and 1292.* Each side forgot the other's peers, so afterwards there were two DHTs, although one council still polled them all. Never forgetting would have every trainer dial
every departed volunteer's address for as long as the run lasts. So a node now keeps only its silent *neighbours*, those with fewer than ten live peers nearer, and about ten nodes dial each such address. If everyone restarts during the partition, only the address books know the
other side, and each address got eight tries. A node with under ten peers now keeps trying. Two sides of over ten nodes that have *all* restarted would still stay apart until somebody's invite or address book joins them.

**A recovery went on from an older save, and said nothing.** *Seed 2268.* A save was committed 0.2 s before its four holders died for good and took the council's majority with them. The census asks surviving voters what they remember, and they answered from what they had
applied, which trails the log until the next heartbeat. They now replay their whole log. An entry that never committed does no harm there, since its copies were synced before it was proposed. If no surviving voter has the entry, nobody can know of the save.

**A leader that could never commit hid that saving had stopped.** *Seed 3072.* Four of nine voters died, and a fifth had restarted its seat after a full disk, so it was on probation with nobody to vouch for it. It still answered heartbeats, so Raft kept the leader,
whose polls kept every member from reporting an outage. A leader now steps down after 30 s without a commit. The council is no less stuck, but it says who is awaited.

**Two councils passed their leads to and fro for ever.** *Seeds 3123 and 3156.* A node that led two councils handed both to the same idle voter, which did the same 6 s later. Each leader saw the count of two, and neither knew that the other was about to lower it.
Drawing the successor afresh each term wouldn't help where there is only one candidate. A node now keeps the lowest-numbered council that it leads.

**A part that was handed over went unanswered, in two more ways.** In *seed 2340* the heir died and the part came back to its old owner, which dropped the old weights as soon as it had loaded the new, and then found no council to confirm it. In *2164* the owner slept through
the handover, so its lease had lapsed. A part that was handed over now needs no lease, and answers until its heir is listed or confirmed.

**The last running node refused its callers.** *Seeds 4108, 4167 and 4375.* A caretaker must show that it is heard, and only other members' answers counted. A client's refusal of the same question now does.

**Three were the simulator's own.** Seed 1221 killed all but two nodes for good, which can save nothing; a seed now leaves four. In seed 7 a council rightly shrank to five during a long absence, and then lost one voter for good and restarted two, which
[needs the organiser](keeping-a-majority.md#when-nobody-can-replace-a-voter). The simulator had played the organiser only after two deaths among the voters. It now also does after one, if the council has had a reason to shrink: a long absence, or other deaths.
That is looser than it was, and the story of a council that must not shrink early still stands. In seed 500099 the founder died for good while one of two councils had no other voter yet, so time 0 now waits for six voters on each.

## Seeds that stood for bugs

`tests/seeds.rs` had 25 tests that ran the seeds above and asserted only that they passed. After any change to the node a seed takes another course, so nothing showed that a test still met its case. Each is now a story in `tests/races`, which forces the case by hand
and asserts that it occurred. Where a newcomer must be answered, the story demands the answer itself, so no fault can excuse a miss as it could in a seed. We told them on other links too, which showed one that had leant on luck. The stories for the old bugs weren't run against the old code.

Three other tests changed when quicker elections shifted their timing, each because it assumed something that need not be so:

- The test of forged copies expected an audit to make room for four more, and one came when only three calls were left. Our first replacement misread that, and failed too. It now says of each call that it is accepted exactly if there is room.
- The heir that finds no leader was assumed still to lack its copy. In one seed it had loaded it just before its leader slept, and began at once; we take it that the council's yes was already on its way. The story now checks that nobody has loaded the part, and still needs a seed in which that holds.
- The story of a handover shared its client with a probe, whose answers can overtake the story's and outdate them. It now has a client of its own.

## Still open

No seed that we know of fails. These could make one:

- An owner that wakes from a long sleep among many dead nodes has taken 8.6 s to be found and to answer ([waking](waking.md#an-owner-that-wakes-to-no-leader)).
- The simulator plays the organiser when too few voters are left, but counts only the old roster of a council that is changing. Where only the new one is short, it would report a stall that the design allows.
- A node that has once passed the test of reachability tests again only when its address or its port mapping changes.

## The tally

Any change to the node reshuffles every seed, so a batch that passes once says less than the rate over all batches, which since the first fixes has been between none and six failures in each 2,000 new seeds.

| code | seeds | failed |
| --- | --- | --- |
| the first whole node | 0 to 63 | 10 |
| c5f8941 | 0 to 1,999 | 8 |
| d772998 | 0 to 1,999 | 2: 209, 1513 |
| dbfedce | 0 to 1,999 | 0 |
| dbfedce | 2,000 to 3,999, new | 1: 3056 |
| 14c040a | part of 0 to 1,999, stopped early | 2: 288, 1388 |
| bc828e8 | 4,000 to 5,999, new | 2: 4295, 4569 |
| bc828e8 | 0 to 1,999 | 2: 1411, 1723 |
| 294c1f5 | 0 to 1,999 | 0 |
| 294c1f5 | 6,000 to 7,999, new | 6: 6160, 6453, 6881, 7030, 7451, 7512 |
| 1cb8aee | 8,000 to 8,999, new | 5: 8399, 8649, 8799, 8849, 8949 |
| 296f4fe | 10,000 to 10,599, new | 1: 10450 |
| the new councils, before the fixes to joins | 20,000 to 20,999, new | 1: 20984 |
| 1e10132 | 10,250 to 10,899, with a join every 2 s | 0 |
| 059d0e0 | 11,000 to 12,499, new | 1: 11370 |
| d03746f | 13,000 to 14,999, new | 3: 13448, 14137, 14601 |
| bd03f75 | 15,000 to 16,999, new | 0 |
| 76ee089 | 17,000 to 18,999, new | 0 |
| b9ad42c | 21,000 to 22,499, new | 0 |
| d08e5a1 | part of 30,000 to 31,999, new, stopped early | 1: 30462 |
| cdde51b | 30,000 to 31,999 | 0 |
| cdde51b | 32,000 to 33,999, new | 2: 32987, 33634 |
| 28da400 | 40,000 to 42,047, new | 1: 40987 |
| c13585b | 50,000 to 52,024, new | 0 |
| 494bc1c with the change to [waking](waking.md) | 70,000 to 71,999, new | 0 |
| fb181c0 | 80,000 to 82,024, new | 0 |
| ba87d5f | 90,000 to 92,024, new | 0 |
| just before 321231d | 100,000 to 102,024, new | 0 |
| e3888de | 110,000 to 112,024, new | 0 |
| d5b0a46 | 120,000 to 122,024, new | 2: 120464, 121834; both fail on e3888de too |
| edf861c | 130,000 to 132,024, new | 0 |
| before 8d15567, with long absences; every draw changes here and in the next two rows | 0 to 239 | 11: three lost a save, and the seven others that we read were late joins |
| before 4b87818 | 1,000 to 1,299, new | 3: 1221, 1280, 1292; and seed 7, in a test |
| 4b87818, with several councils | 2,000 to 2,399, new | 3: 2164, 2268, 2340 |
| b80d757 | 3,000 to 3,399, new | 3: 3072, 3123, 3156 |
| 64ae823, with rollbacks | 4,000 to 4,599, new | 3: 4108, 4167, 4375 |
| 4f64467 | 5,000 to 6,099, new | 0 |
| by mistake, the build with the mutation that gives saves up | part of 7,000 to 7,499, stopped early | 5, which we didn't replay: three lost a save after 10 minutes, and two stalled |
| **1e9c5c1** | 8,000 to 9,999, new | 0 |
| 1e9c5c1 | 11,000 to 11,399, new, with a join every 4 s | 0 |

The five of 1cb8aee had one cause, a few minutes old. A host weighs its link against the bytes of its experts' answers, and the sum of no floats
is minus zero. So a host that had just been given its first expert wanted minus infinity rows, and the expert never took an idle step.
They pass now and are kept as tests.

The batches of d772998, dbfedce and bd03f75, and those from 4b87818 to 4f64467, were built from those changes before a rebase, so not from exactly those commits.

# Nights, mass departures and thin leaders

**The question.** With [the witnesses](witnesses.md), does a run need no organiser through what volunteers ordinarily do? We replayed an outside stress test of 1.0.0-rc.2 on virtual time,
with toy models and round trips of 100 to 1,000 ms. The runs of 500 members take 5 to 25 minutes of a core each, so they have one seed or two.

| case | 1.0.0-rc.2 | with witnesses, before the changes below |
| --- | --- | --- |
| A third of 500 vanish for good | 2 of 8 councils stop | None stops, and one restarts itself. The report names the 135 parts that have no holder left. |
| A club of 24 goes to bed, and returns in another order | Saving resumes with the 23rd or 24th | With the 18th, 17th and 18th. None of 1,060 joins to a running owner was late. |
| Three quarters of 60 go off in two minutes | No 5 s without a save | No 7 s without one, in two seeds |
| A tenth of 500 crash, under a leader on 10 Mbps | "Failover" takes 28 to 35 s | The six heirs on record began after 9.2 to 11.5 s. The link was full for about 10 s. |
| The same council, founded on 3 Mbps | Not settled after 300 s | The same |

**The 35 s were mostly an artefact.** The report's `failover_s` ends at an expert's next answer, and in that scenario an expert is called about twice a minute. It still says 33 s, while the
heirs' `own` events say 10.

## The leader's uplink

At rest a leader of 500 sends 2.4 to 4.6 Mbps. Half or so is Raft's entries to eleven replicas, since toy parts are saved every 6 s. The witnesses take 29 KB/s for the marks, and 38 KB/s
for showing their signatures to the replicas. After the crash, polls rose from 6 to 660 KB/s. Each change of voters gave every member an assignment and a certificate, which were
sent again with each poll until it answered.

Two things changed. A leader has at most a quarter of a second of such news under way, and twice that for replicas and heirs. And it passes the lead to a faster voter if it has under
1.5 KB/s for each member. They were measured only together.

The council on 3 Mbps now settles, but only after 232 s, of which the founder led for 163. All 500 join through it within ten seconds, and its estimate of its link stayed at 4.9 Mbps,
so it offered twice what the link carries, and 40% of that was parity and repeats. That estimate is exactly half of an unmeasured link's, and the rule then asked for a voter
that is over twice as fast. It now asks for 1.5 times, which was not run again. In that seed the leader is among the tenth that crash, and the heirs began after 16 s, at most 17.7.

## A leader that dies after an owner

Real runs saw 32 and 37 s when the leader died 12 s after an owner. On virtual time, the parts of a leader that dies so took 19.4 s to return (the mean of eight seeds, at most 22).
So a part whose heir was the leader is out for about 32 s. The successor gave the old leader a fresh 9.5 s to report, though it had been elected because that one was silent.
Counting from the last heartbeat gives 16.2 s, and at most 18.8.

If the leader dies the moment that it serves an inherited part, the two failovers take 20.8 to 23.8 s together, in four seeds. That story allows 20 s, and is expected to fail.
Giving the old leader only the 7.5 s of any silent member made that 18.6 to 23.2 s, so we didn't keep it.

## A leader among those that crash

The successor knows nothing of who else has fallen silent, so it waits 9.5 s for each after its election. With a tenth of 40 or 120 members gone, every part was served again after 18 to 18.8 s.
We tried counting the 4 s of the election against every member. That gave 14.4 to 15.4 s, where a failover should take under 12, and no part moved needlessly in three runs on fast links.
But it deposes a member on 5.5 s of silence, and a leader of 500 can have its link full for 10 s. We didn't keep it. The test is
`known_bug_heirs_begin_as_soon_as_ever_though_the_leader_is_among_a_tenth_that_crash`.

## Where a snapshot's copies lie

Four of an expert's five were with the holders of its save, where a copy costs no transfer. When a third of the members vanish and a save is lost, a fresh snapshot of it is then lost too one time in three.

| with the save's holders | transfers for each part | lost with the save, by arithmetic |
| --- | --- | --- |
| 4 | 1 | 1 in 3 |
| **3** | 2 | 1 in 9 |
| 0 | 5 | 1 in 243 |

We chose three. They are on disk at once, and each older snapshot has two more members of its own. For `loom` among 200 members, each transfer costs a member about 60 MB an hour.

## What stays open

- **Twelve of 24 die five seconds apart, the leader first.** Five seeds of seven stop. An election takes 4 s, so most leaders last for one, and dropping a witness takes two marks.
  The list still has 23 or 24 names when only twelve members are left. We had blamed the lack of signers.
- **The minute's wait for latecomers.** Four members that ran all along and three that have restarted look the same whether or not the three have old disks, and
  have forgotten saves that only the absent two remember. A story of each exists, and we keep the one that loses nothing.
  The same wait delays saving after a night, and failed the simulator's seed 44000183, which has since come to pass by a shift of timing. That seed has four old disks, so it is just where the wait is needed.
  It could safely be skipped if every majority had a witness that has run all along. But neither a night nor that seed has so many, so we didn't build that.
- **Six that are left of eleven need an order after a blackout.** The list keeps [its floor](witnesses.md#the-floor) of ten for six hours, and six of ten can confirm a mark but not restart.
  Dropping the dead sooner would make a swarm that goes to bed depend on its last few, and nothing tells the two apart.
- **A handover waits for the save that is under way.** On round trips of 0.7 to 0.9 s, twelve handovers took 7.4 to 12.6 s. An owner must know which checkpoint is saved before it sends the next delta.
  Dropping a batch that had been sent but not yet committed gave 8.2 to 11.8 s, where the story allows 11, so we didn't keep that. A commit under way can't be broken off.

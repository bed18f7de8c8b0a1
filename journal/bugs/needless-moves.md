# Parts moved in calm runs, and a founder kept its parts

[The timing of rc.3](../timing-of-rc3.md) found 19,000 `moved` calls in a calm `thousand`, and 2.8 times the DHT's bytes.
[Its last checks](../last-checks-of-rc3.md) found that the stand-in for 1,000 didn't form. The causes are unrelated.

## Busy processors looked like slow links

**Decision.** A leader believes a member's slow bursts only if its answers are late too, or it has no full share of experts to judge by.

A node [measures its uplink by its bursts](../work-follows-capacity.md#the-slow-hosts-tests), and a link under 4.4 Mbps gets no experts. But a packet that
waits for a processor looks like one that waits in a router. Among 150 real nodes on links of 10 to 50 Mbps, the median
report fell to 5 Mbps, and 52 were under 4.4 at once. None of those reported dropping over 6% of its rows. Of 289 moves, 240 took experts from hosts
whose shares had fallen to next to nothing.

```sh
HIVEMESH_BACK_OFF=never HIVEMESH_LOG=hivemesh_custody::scheduler=debug taskset -c 20-24 hivemesh lab run scenarios/thousand.toml \
    --seed 40427 --calm --set train_s=100 --set swarm.nodes=150 --set 'model.grid=[4,10,16]' --data /usr/share/dictd/gcide.dict.dz --out out/calm
```

| bursts are believed | moves | `moved` calls | the DHT's MB | of which `Find`, `Renew`, `FetchAnnouncements` | useful tokens/s | packets late |
| --- | --- | --- | --- | --- | --- | --- |
| always (a release build; the others are `dev`) | 289 | 13,402 | 62 | 13.6, 6.2, 3.7 | 13,447 | 4.9% |
| always, with the fix for founders below | 226 | 10,670 | 57 | 11.8, 5.5, 2.8 | 13,962 | 2.3% |
| while the host is late | 0 | 0 | 33 | 4.7, 3.7, 0.1 | 16,828 | 2.0% |
| **while it is late, or has lately been** | 19 | 397 | 40 | 6.1, 3.9, 0.4 | 7,484 | 8.9% |

Each is one run, and **all were void.** Other work shared the five cores, and the machine's load was about twice as high in the last run. So the
moves can be compared, but the rates prove little: the kept rule's gain in tokens is not measured. In that run at least one host lost its experts for dropping a third of its rows.

**The DHT's extra bytes follow the moves.** Each move changes two announcements, which every trainer fetches, and a caller that is told `moved` reads the key again.

**The first rule failed a test,** `far_hosts_whose_uplinks_fall_learn_from_their_rows`. A host on 3 Mbps had asked for fewer rows before its bursts were measured. It then dropped
only 1 to 9%, and kept its experts about 55 s longer than its twin. That rule is the commit "Believe slow bursts only of a host whose answers are late".

Either rule also ends the known bug in which trainers among busy relays lost their experts (`sound_hosts_among_busy_peers_keep_their_experts`).

**Wrong guesses.** We suspected the swarm's size, the measure of processors, and the DHT's own code. On virtual time, with uncapped processors, no call ended as
`moved` among 125, 300 or 1,000 nodes (the last with three trainers). Among 125 the DHT sent 34.0 MB, against 34.8 for `f9f28bba`. Custody sent 41 MB against 27, which we didn't trace.

## A founder gave away one part for each commit

**Decision.** An owner whose parts have learned nothing hands over up to 256 in one commit.

A batch of handovers was limited to 128 KiB of checkpoints, even when none had to be sent. In the stand-in, the founder's slow link let no newcomer report in its first 14 s, so it took all 364 parts.

| one run each | before | this change alone | with the rule for bursts |
| --- | --- | --- | --- |
| a founder's parts, of 202, within 40 s of nine others' coming | 181 | not run | 21 or fewer |
| the stand-in for 1,000 at K = 16, seeds 1 and 3: formed after, s | neither in 300 | 120, 146 | 107, 122 |
| useful tokens/s a node, over 150 s | | 58, 64 | 61, 64 |
| the worst host's rows learned from | | 32%, 24% | 30%, 34% |
| parts unsaved for over 85 s | | 89, 177 | 73, 231 |
| late joins, which fail the seed | | 0, **2 of 16** | 0, 0 |

It still forms only once it has been lent full-size links, at 100 s. We didn't trace the late joins or the worst hosts, and nothing shows that the second change cured those joins.

## An optimizer's step left a debt

With these changes and new relays' offers, `no_call_is_refused_for_another_experts_optimizer_step` counted one refusal. The fault was older. A job is charged to hosting's share of the cores
when it ends, and calls that ended meanwhile had thrown the unused share away. So a step of 1.2 s left a debt of up to 686 ms, and calls are refused at a wait of 700.
The unused share is now kept from the start of the oldest running job. The runs above were made before this fix, and its gain in tokens is not measured.

## The whole `loom`

Could such moves be why [its rate fell](../the-whole-loom-again.md)? They fit in kind: its cores were busy, and a false measure lasts until a fast burst clears it, so they add up over a run.
But that run left no report, so its moves can't be counted. Its lab delivered packets on time, unlike ours above. And half of the model
had only 0.3% of its calls end as `moved`, against 1.5 to 1.9% here. So this is a candidate, and no more.

## Still open: shards move among hundreds

`no_part_moves_in_a_calm_run_on_home_links` failed until [roles by capacity](../roles-by-capacity.md). The leader's log of two seeds shows two causes, both for shards.

- One member's share of shards fell to a fortieth, and was back at a half 30 s later. It lost four shards and got three back.
- On the other seed the swarm took 131 s to form. No shard had been saved for two minutes, so any two trainers' complaints were believed, and a quarter of the members were shunned.

We tried keeping every member's share of shards as it began. Beside a narrow downlink no call then ended as `moved`, but on the second seed 0.3% still did. Slow hosts need those moves, so we took it out.

We then had a member's share of shards follow a large difference only after a minute, in place of 8 s. Neither form was kept.

| who waits the minute | outcome |
| --- | --- |
| any member that hasn't been losing rows for 8 s | The test passed on its three seeds, where 187 calls had ended as `moved`. But truly slow links kept their shards too long for two tests of the scheduler. |
| only a member that reports that it answers in time | 116 calls ended as `moved`. |

## The last of a crowd got the most shards

`no_part_moves_in_a_calm_run_on_home_links` failed on one seed, with two calls that ended as `moved`. Both were trainers' calls to shards that had moved 7 and 9 s before time 0, while the swarm formed.
Trainers fetch shards as soon as they are placed. One pulled from the old owner 5 s after the heir had begun, and one pushed a gradient of the old epoch.

**The cause.** A member that was still testing its link got no group. Shards go to those with the fewest groups, so it got seven. Its test then showed half the usual link, and it gave five away.

**The fix.** It now gets no shards either. So that it doesn't draw some afterwards, a shard of a run with groups moves only from an overloaded host, even before it has learned.

| the stand-in for 320, seeds 1 to 12 | before | after |
| --- | --- | --- |
| seeds in which parts moved for evenness | 9 | 4 |
| seeds with a call that ended as `moved` | 2 | 0 |
| useful tokens/s, in the mean of the 11 that formed | 27,700 | 27,700 |

Those four still move a group or two to such a member. The second rule without groups would leave shards uneven for good, which three tests of the scheduler forbid.

# Trying to break the rules for slow hosts and large experts

**Decision.** A host takes no report of dropped answers while it is paused or has no experts. Three other faults have a section each below, and tests in `races/slow_hosts.rs`. A fourth, an honest member that was named, was [fixed later](bugs/slow-trainer-accused.md).

This is a second reading of [the fixes for slow hosts](bugs/slow-hosts-experts.md#the-fix) and [for large experts](bugs/large-experts.md#the-trainer-computes-it-from-the-save).
All runs were of whole nodes on virtual time, one run each. Unless a row says otherwise, the swarm was `slow.toml`'s five nodes and 24 experts, all at 50 Mbps until a link was slowed.
"Learned" is `rows_learned` over `rows_sent`, in windows of 30 s.

| attempt | what happened |
| --- | --- |
| One uplink falls to 0.5 Mbps at 60 s, and recovers at 210 s | Its five experts had moved within 60 s, once each. It had none back by 480 s, as the doubling of its share implies. |
| One downlink falls to 0.5 Mbps | Its experts had moved within 60 s, and no other host lost one. But [reports counted twice](#reports-count-twice). |
| All five uplinks at 0.5 Mbps | Eight moves in the first minute, and then none. From 120 s on, hosts learned from 64% or more. |
| Three uplinks of five at 0.5 Mbps | [The experts left, and came back](#most-hosts-are-slow). |
| Two uplinks at 0.5 Mbps, and no host has room for more | Nothing moved. The two kept about 2% of the rows from 90 s on, and learned from 9 to 23% of those. The export agreed with the trainers at rest. |
| The only trainer has a downlink of 0.3 Mbps | It blamed all four other hosts. After 21 moves the experts were even again. The biases gave nine tenths of the rows to its own five experts, and the others learned nothing. The export agreed with it at rest. |
| `far.toml`, with half of the nodes behind relays | [Five hosts of twelve learned from 53 to 74%](#relays). |
| One of two trainers reports a million dropped rows a second | The host kept its experts and its rows. |
| The only trainer does so | The host had lost all five experts within 30 s. `SECURITY.md` now says so. |
| One member does so in a paused run, or to a host without experts | [It took the host's experts, or kept them away](#one-member-had-the-only-word). Fixed. |
| Training resumes with a large expert, so that steps use a save that is some tens of seconds old | We feared that gradients for an old save would make it grow. It was within both trainers' filters after 520 s, and the saved loss fell from 3.88 to 1.54 meanwhile. |
| A large expert's host turns to noise, and its council stops | The score was 0.038 bits from the export if the council stopped first, and within 0.03 if the trainer had already fetched the saves of all that host's experts. Without a save it goes without the expert. |

Looked at once a second, through up to 45 moves in a run, no expert's step ever went back. Not tried: trainers that haven't heard of a pause, and a save of `loom`'s size.

**The first run with a slow downlink named an honest member** for false gradients to the trunk, by three accusers, 150 s after host 3's downlink fell. That was seed 4, at the commit "Describe how the export stays the model that was trained", where it repeats.
We guess that it is the slow trainer, whose steps push the trunk's gradients though they lack most of their experts' answers. We didn't check that, or whether it happened before these fixes.
Later commits give the seed another history, and there we couldn't make it happen, in four seeds of 180 s and two of 450 s. We [reproduced and fixed it later](bugs/slow-trainer-accused.md).

## One member had the only word

A host leaves out the member that has dropped the most, unless that one is alone, and forgets a member after 60 s. In a paused run, and at a host with no experts, no honest trainer reports.
So one member, which needn't train, took both of a host's experts in a pause. It also kept them from a host that had had none for a while, though honest trainers were at work.
A host now ignores reports at those times (`races/false_outcomes.rs`).

We still believe a lone member at other times. A swarm with one trainer must be able to move experts off a slow host.

## Most hosts are slow

A leader places by each host's share relative to the median host's. With three slow hosts of five, the median is a slow one's. Their shares fall at different times, so experts move among them, and once all three are at the floor every host counts as sound.

| the leader divides shares by | moves | slow hosts' experts at 240 s | their rows learned from | the export's loss |
| --- | --- | --- | --- | --- |
| the median, as now | 45 | 14 of 24 | 12 to 17% | 0.967 |
| nothing | 22 | 0 | none sent | 0.963 |

The biases still hold the slow hosts to a sixth of the rows, and the export agreed with the trainers at rest. We didn't take the second rule: two lying trainers could then move every expert to their own hosts, where now they reach under half of the hosts.
It needs a bound on what any host gains (`known_bug_slow_hosts_give_up_their_experts_though_most_hosts_are_slow`).

## Reports count twice

A trainer whose call fails sends that message's report again, since the host may not have had it. If only the reply was lost, the host counts it twice, or many times.
With one trainer on a downlink of 0.5 Mbps, hosts were told of 2,334,940 rows where gates had chosen 2,094,976 (`a_host_counts_each_row_once_though_its_replies_are_lost`).

| a report whose call failed | the four sound hosts' rows learned from, after the first minute |
| --- | --- |
| is sent again, as now | 46 to 83% |
| is never sent again | 76 to 92% |

The truth lies between. The second rule hides the reports that are really lost, and so would weaken the check of three quarters. As it is, that check can fail a sound host, and bad moments weigh too much in a host's dropped share.
The remedy is probably running totals, of which a host takes the difference for each caller. [That was built later](bugs/relayed-hosts-rows.md).

## Relays

Half of `far.toml`'s nodes were put behind symmetric routers. From 30 to 90 s, five hosts learned from 53 to 74% of their rows (`hosts_behind_relays_learn_from_their_rows`).
Our guess was that a relayed round trip passes the 1 s that a round allows for. It was wrong: with 2 s allowed, the worst host still learned from 44 to 64%.
With no report sent twice, the worst had 64% and then 78% in those two windows, so much of this is the fault above. Why so many relayed calls fail was [found later](bugs/relayed-hosts-rows.md).

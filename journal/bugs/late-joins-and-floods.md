# Joins were late through a flooded downlink

**How it showed.** [First](../the-whole-loom.md) with `loom`'s parts on 10 Mbps. In the test, a hundred callers push 16 times an owner's link, and a newcomer's handshake is lost among their packets.

**Cause.** A request's first 256 KB keep to no grant, and the owner can't refuse what its router drops. The client throttles forward calls, but nothing slowed pushes.

**Fix.** When a push of over 4 KB times out, and some of it is unacknowledged or over a ninth was lost, the caller limits its pushes to that peer to 32 KB/s, and to 4 KB/s after a second (`net/src/pace/request_limit.rs`).
What is over the limit is refused at the caller, as `busy`. Each push that gets through with little loss raises it by half, and one that needs over a sixteenth sent again halves it.

**Tests.** `a_newcomer_joins_through_and_reaches_an_owner_whose_downlink_is_flooded` had been expected to fail, and passes on 32 seeds of 32. With a rule very like this one, the slowest of 480 joins took over 9 s. The rehearsal of `loom` has not been repeated.

**Attempts that failed.** Going by the losses that QUIC reports was too slow: a caller none of whose packets arrived learned of no loss for 9 s. Limiting forward calls too, on top of
the client's throttle, left a storm's callers too little of the link. A gentler rule, which halved the limit and raised it fourfold, left the link so full that one join in 180 was late.

**Cost.** After an outage of a few seconds, a trainer's next push to that owner may be refused for up to 48 s, and pushes of 128 KB take about a minute and a half to get their pace back.

**Tried against it.** The rule was first to double the limit, and to lower it only when a push was lost altogether. Callers then kept the link so full that, on 18 other seeds, the slowest of 30 joins took over 9.5 s on three,
and was late on one. With the present rule it took under 7 s on 32 seeds of 33, and one join of those 990 was late. We didn't trace that one. A refused push is sent again with its own ticket, so its owner still
judges its age.

## The last late joins through a flood

**Cause.** We traced the four slowest of 480 joins. In three, the request for the run file took 3 to 4.5 s. It is one packet, and was repeated only once in each round trip. And if it left at the same instant as the handshake's last packet,
that one's acknowledgement passed for its own, so it was not repeated until QUIC noticed.

**Fix** (`transport/tail_loss.rs`). For its first 10 s, a connection that was dialled by address repeats each lone packet every 300 ms until it is acknowledged. They are the same packets, so nothing is answered twice.

**Test.** `a_newcomers_first_call_gets_through_the_first_short_gap_in_an_outage` failed before. In the flooded test, 11 of 480 joins took over 6 s and the slowest 8.1 s. Now 15 of 1,440 do, on 48 seeds, and none takes 8 s.
Packets are lost at random there, so no number of repeats can rule a late join out.

**Cost.** A few more small packets in each join on a long path.

## An uplink that collapses

**How it showed.** On real processes, seven joins were late while their owner's uplink was down to 240 kbit/s for 35 s. On virtual time, 1 to 11 of 16 were, on each of six seeds, all through the half minute.

**Cause.** A second in which under a thirtieth of what was sent arrived was taken for an outage, which says nothing about the rate. So the estimate never fell, and the owner went on sending a hundred times what its link carried.

**Fix.** Such a second counts if all the packets that did arrive had stood in a queue, and some of those went to a peer that the node had dialled itself. Without that last condition, callers that lose their replies could lower the estimate, as an existing test showed. In the seed that we traced, the estimate is then right after 6 s.

**Test.** `newcomers_reach_an_owner_whose_uplink_has_collapsed` begins its joins 10 s after the collapse, and passes on 24 seeds. On real processes ([run 38](../strict-check-runs.md)) every join was then answered,
but seven still took 10.9 to 15.9 s, and began up to 26 s after the fall. That owner also led its council. We didn't trace them.

**Still open.** Joins that begin in the first seconds can be late: `known_bug_newcomers_reach_an_owner_just_as_its_uplink_collapses`. A second is judged once its acknowledgements are due, and it takes two, or each short outage would cost a node its estimate.

**Tried against it.** A liar can easily get itself dialled. Twenty such callers that lost nearly everything took an estimate of 2.1 MB/s down to 0.17, and honest calls failed; without this fix they could not.
Now a second passes for a collapse only if no packet to anyone has got through promptly in the last 3 s, and a leader polls more often than that.
`dialled_callers_that_lose_nearly_everything_do_not_pass_for_a_collapse_of_the_uplink` is that case, and the test of a true collapse passes with eight other shifts of its seeds.
A node with several busy peers, all of which have had packets queued or lost, also pings three idle ones each second, so any other peer will do (`dialled_callers_do_not_lower_the_uplink_of_a_node_whose_only_other_peer_is_idle`, in which the estimate fell to 0.15 MB/s without the pings).
A node that has no other peer at all can still be misled, since it sees nearly what a collapse would show it: `known_bug_dialled_callers_do_not_lower_the_uplink_of_a_node_that_hears_nobody_else`. We kept the rule, as a node that floods its own link for good is worse.

## A member that is admitted again

**How it showed.** On real processes, a newcomer that joined through a member whose ban had just been lifted could not reach two such members for over 20 s.

**Cause.** Nobody tells a node that its ban is over, so it handed the newcomer its old bans, its own among them.

**Fix.** A node that takes itself for banned compares its orders with six members before it answers a newcomer. `a_member_that_has_just_been_admitted_again_gives_a_newcomer_no_old_bans` failed before.

**Cost.** A join through a banned node takes up to 2.5 s longer. Its own `status` may still say for 20 s that it is banned.

**Tried against it.** Its test passes on 12 other seeds. On real processes one join was still late, to an owner that had been banned and unbanned in a blackout ([run 45](../strict-check-runs.md)).
By the record, that owner answered other newcomers all the while. This one came through a member that had gone down between the ban and its end, and had been back for 7 s. So it most likely took the old ban, and a pure client asks for orders again only after 30 s.
`a_member_that_was_down_when_a_ban_was_lifted_keeps_no_newcomer_from_an_expert` forces that, and failed before. Now a node that holds any ban, and has missed a comparison of orders, also catches up before it answers a newcomer,
which can take 2.5 s. Run 45 was not repeated.
One that was away only between two comparisons can't know that it has missed anything. So a pure client that is given any ban now compares its orders with three members at once, which costs it up to two handshakes and delays no call.
`a_member_that_missed_the_end_of_a_ban_by_seconds_gives_a_newcomer_no_old_ban_for_long` is that case. A member that has a ban and hears nobody still lets a newcomer in within 6 s at round trips of 1 s
(`a_member_that_has_a_ban_and_hears_nobody_lets_newcomers_in_on_a_slow_link`). Someone else read that rule, and ran both tests on six other seeds, where they passed.

**The late joins of run 34 were a failover.** A restarted owner was given its parts just as the leader died, and the next leader died 6 s later. Its `status` says that it did not serve them for those 14 s, and the judge took them for live.
Each of the joins was answered within 3 s of its serving them.

## An owner with a capped uplink

**How it showed.** On real processes, an owner with `--upload-mbps 1` answered a newcomer `Busy` for 11 to 15 s.

**Cause.** A host refused every forward call while its uplink had over a second waiting, though the refusal waits there as long as a short answer would.

**Fix.** That queue doesn't count against a member that has lately had no more than 4 KB, with its new reply.

**Test.** `a_newcomer_reaches_an_owner_whose_capped_uplink_is_full`. The story on real processes has not been repeated.

**A longer queue.** When the owner's own calls kept two seconds waiting, neither an answer nor a refusal was in time. Now, behind over 0.7 s, a connection's first 16 KB of replies in its first 10 s go with control messages.
All new connections together get an eighth of the uplink in that way, which is what it costs the others. `a_newcomer_reaches_an_owner_whose_uplink_waits_for_longer_than_a_call_may_take` failed before.

## Joins in a rollback

Three joins once took 10.1 to 10.7 s during a rollback, on a busy machine. Each owner lets go of its parts and loads them again, and a newcomer waits for that. We could not repeat it:
`newcomers_reach_their_experts_all_through_a_rollback` starts 80 joins around one, and the slowest on four seeds took 8.1 s. On real processes, none of 1,112 joins in four rollbacks was late, and the slowest took 7.4 s.

## A starved owner

**How it showed.** On real processes, 1 of 184 joins was late while the busiest hosts had about 1.4% of a core, and 46 of 184 with a quarter of that.

**Cause.** Such an owner answers its leader's polls, which wait far longer than a call, so it keeps its parts. If it is taken for dead, its callers leave, it catches up, and it is given parts again.
On virtual time, with a thousandth of a core, joins were late for 20 to 30 s in every minute and a half.

**Fix.** A node whose thread or whose packets have lagged by half a second for 8 s says so in its reports, for five minutes. Its leader has it hand its parts over, and gives it none while others have room.
That holds only while at most half of the members say so. `a_starved_owners_expert_goes_to_another_and_stays_there` tests it. The story on real processes has not been repeated.

**Cost.** One byte in each report. A node that has recovered may host nothing for five minutes.

**Still open.** Joins are late for the first 30 s, which the `known_bug_` test shows. A leader that took such an owner for dead within a join's 10 s would do the same to one whose link has collapsed, and drop its unsaved steps.
And with 0.004 of a core and calls of 256 rows, the owner showed no lag and kept its parts, while 23 of 24 joins were late.

**Tried against it,** by reading. A false claim to be starved only sheds the liar's own parts. Someone who can flood a node's processor for 8 s has it host nothing for five minutes, and two long pauses in a row do the same,
but its parts are handed over with their steps. We found no way to lose any.
`known_bug_an_owner_whose_processor_was_briefly_flooded_soon_hosts_again` shows the five minutes, with 15 s of calls to a thousandth of a core in place of a flood. No fix was tried.

With about 1.4% of a core, 3 of 184 joins were late on real processes after the fix.

**A starved bootstrap node** makes joins late too. A newcomer that has one address can learn another only from the node that is there, so no change of ours can help, but an invite with several addresses does.
`known_bug_a_newcomer_joins_through_a_node_with_a_ten_thousandth_of_a_core` shows it.

## Still open: a downlink of 2 Mbps

[A later fix](a-sweep-on-a-narrow-downlink.md) has mended most of this.

A client that calls 4,096 experts on 200 hosts within 4 s reaches all of them on an uplink of 2 Mbps, and 10 to 18% on such a downlink. With 40 hosts it reaches over 90%. It has a `known_bug_` test, of 2,048 experts on 100 hosts.

There the link is full from the first second, and soon over four fifths of what arrives is the DHT's replies, which reserve no room. No request is ever held back, so the estimate stays at 10 Mbps. But that is only half of the cause.

| tried, one run each | reached |
| --- | --- |
| nothing | 21% |
| the true rate, given from the start | 21% |
| the estimate falls when most of a second's 30 or more acknowledgements are late; it is then right after 3 s | 21% |
| that, and each of the DHT's replies reserves 2 KB | 16% |
| that, with 4 KB, and certificates reserve too | 21% |
| the estimate falls so, and under 4 Mbps the DHT has at most 48 calls in flight, or 16 | 30%, 46% |
| the true rate from the start, and at most 32 | 91% |

So a limit on the DHT's calls helps, but only if it holds from the first second, before any rate can be known. We didn't put it on every newcomer, whose first lookups would wait for it on any link.
[Earlier attempts](../pacer.md#not-fixed-a-link-far-slower-than-the-first-guess) were for the uplink.

## Two slow dials, and a slow handover

**How they showed.** Three tests of joins failed once witnesses and the new placement were in. We suspected those, and for two of the tests that was wrong: the luck had only shifted.
Later commits shifted it back, and all three passed again with nothing mended. So we traced them, and measured the fixes, at the commit where they failed.

**Half an answer ended a dial's repeats.** An owner's uplink had collapsed, and its estimate took 11 s to fall. A newcomer got part of its answer to a handshake after 2.1 s, and had not connected 6.5 s later.
Any authentic packet stopped the repeats, and left the rest to QUIC, which waits three times its first sample of the round trip. Now a dial is repeated every 1.1 s until it is complete.
That join takes 6.8 s, and `newcomers_reach_an_owner_whose_uplink_has_collapsed` passes. The estimate is no quicker to fall than it was.

**A dial's first try went only through relays that were already overdue.** The newcomer had been dialling both, as members, for 1.3 and 2.3 s. It still waited 1.1 s before it asked others to pass its packet on.
Now it asks at once if all of the host's relays are overdue. In `a_newcomer_reaches_a_host_whose_relays_can_send_but_not_hear` one join of 40 took over 10 s, and the rest 6.6 s on average. Now all take 5.5 s on average, and at most 8.7.

Both changes were in one binary, so neither was measured alone. Neither has a test that forces its case.

**Still open: a handover can take over 11 s.** In `newcomers_reach_a_part_that_is_being_handed_over` the newcomer did reach the part. What failed was the check that the part had moved meanwhile.
A save there takes 4 to 5 s, with its wait for the witnesses. A handover is such a save, and first waits for the one that is under way: its checkpoint was taken 3.7 and 4.9 s after the leader had planned it, in the two runs that we traced.
The test passed on seven of seeds 1 to 8, and failed so on 3, before the two changes above. An owner could put off ordinary saves once it has lowered its `parts_max`, but only tests do that, so it would help no user.
Proposing a handover's entries at once [was tried and reverted](../witnesses.md#stories-at-their-limits).

## More attempts that failed

Each ran once, on virtual time, against its `known_bug_` test. None was kept.

| bug | tried | outcome |
| --- | --- | --- |
| Dialled callers lower the estimate | No peer that has had a long reply counts as a witness of a full uplink. | The test passed. But a node whose uplink truly fell to 1 Mbps then took it for 4.9, which is the likelier fault. `a_node_that_hears_only_callers_learns_that_its_uplink_has_collapsed` guards that. |
| Joins just as an uplink collapses | After one second in which under half was acknowledged, send only as much as was, and half as much again each second. | The first seed that failed had 9 late joins of 16, against 4 without it. |
| An owner with a thousandth of a core | It says that it is starved at the first long lag, and not after 8 s. | A join was still late. |
| [250 join through a founder on 0.3 Mbps](../four-thousand-members.md#two-crowds-by-themselves) | It takes only 16 handshakes at once, or 4. | 144 and 61 joined in 150 s, against 16 without it. |
| The same | Newcomers repeat their dials ever more slowly. | 32 joined, and 139 together with 16 handshakes. |
| A downlink of 2 Mbps | The DHT begins with 32 calls in flight, or 16. Eight prompt replies add one, and a late one takes it back. | It reached 82% and 85%, against 23% without it. |
| The same | It begins with 8. | It reached over 90%, but `a_newcomer_finds_its_first_peers_own_records_when_everybody_else_has_just_died` failed. Calls to the dead keep their places for 6 s. Freeing those sooner is the next thing to try. |

These were run on all of a test's seeds or joins. None was kept.

| bug | tried | outcome |
| --- | --- | --- |
| Joins just as an uplink collapses | The estimate falls in one step, on the first second that shows a collapse. | No change from 47 late joins of 320. In the seed that we traced, some packets always seemed prompt, most likely newcomers', whose shortest round trip includes the queue. |
| The same | A connection that was opened behind the queue is no witness of promptness. | 46 were late, and 57 with the fall in one step. |
| The same | A peer that loses eight ninths of a second's packets is choked at once. | 42 were late, and 27 with both of the above. Only 5 seeds of 20 then had none. |
| An owner with a thousandth of a core | A caller whose calls time out keeps to one in flight, and pauses. | 2 joins of 16 were late, against 4. Calls to a dead host would end as `busy`. |

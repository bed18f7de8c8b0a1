# A leader that gave out no parts, or ignored complaints, led until it was banned

**How it showed.** A lying leader took every part from its owner and gave none out, and nothing was run or saved for as long as we waited. Another ignored
trainers' complaints of a shard's owner, and the shard stayed there.

**Cause.** A leader was deposed only once it had been named, and neither can be accused soundly. An honest leader with no room, or with a bad link, looks the same to a member.

**Fix** (`replica/neglect.rs`). An election needs no proof, since a needless one does little harm. Every 15 s each voter looks at one part that has gone
unsaved for a minute, and for which it has room itself. If the part has no owner, or its owner doesn't say that a leader polls it and has given it the part, the voter
looks at the same one again. After eight such looks it tells the other voters, and stands for election. They refuse that leader their votes for an hour, unless
nobody else is elected within 20 s. Trainers now complain to four followers too, which do the same if the owner stays for well past the time in which an honest leader moves it.

Voters heed two such notices in an hour, and only one from each. They don't watch a council that is gathering, or in a review or a census.

**Tests.** `a_shard_moves_though_its_leader_ignores_complaints` was an expected failure. `a_leader_that_gives_out_no_parts_is_replaced` has the attack of
another, which wanted the liar accused, and found no part served after five minutes. It now wants every part served by then, the liar unable to take the lead back, and nobody accused.
Two more give the parts to a member that doesn't exist, and poll only the replicas. `an_honest_leader_stays_through_a_pause_and_while_parts_wait_for_room` guards the other side.

**Cost.** Two calls on the wire. In a paused run each voter makes one small call in 15 s, and a complaint takes five calls. A member that denies its part, or that a voter can't reach, can
cause two needless elections an hour, if that part is not being saved. A lying voter can keep one honest voter from leading for an hour.

**Its limit.** One neglected part among hundreds that are all at rest may take many minutes to be drawn. Nobody watches a leader none of whose voters has room:
`known_bug_a_leader_that_gives_out_no_parts_is_replaced_though_no_voter_has_room`. Only the leader hears how much room the others have. Voters could ask members, but one that lied would then unseat honest leaders of a full swarm. We tried having voters watch whatever their own room. That liar was then replaced, but so was the honest leader in `an_honest_leader_stays_through_a_pause_and_while_parts_wait_for_room`.

**Still open: a review that never ends.** An honest leader may wait for as long, on the word of a witness that only it has heard. If an election took that from it, and the witness had gone
meanwhile, the part would go on from an older save. We prefer the stall: `known_bug_a_leader_that_never_ends_a_review_is_replaced`.

## Tried against it

With the election switched off, all four tests of a neglectful leader fail.

No honest leader was unseated in 15 minutes of a pause, at round trips of 1 s with two nodes in five behind routers. Nor was one in eight swarms of one to three councils that had too little room, or
while up to nine voters were slow and flooded. The first two kinds are kept in `stories/honest_leaders.rs`. Imports were only read, not tried.
Councils of four and five whose barred voter had the longest log, and was needed, had a leader again after 28 s: `a_small_council_soon_elects_its_unseated_leader_if_nobody_else_can_win`.

**A liar could use up the notices.** It gave one itself, and had an honest voter give the other by denying its own part. Then it took the lead and gave out nothing, and was not barred until the hour was over.
A voter now heeds any notice if it has itself seen, four times running, a part left with nobody or with the leader. No other member can feign that.
`a_leader_that_gives_out_no_parts_is_barred_though_it_has_used_up_the_notices` was an expected failure.

Such a leader can still give the parts to a member that doesn't exist: `known_bug_a_leader_that_names_a_false_owner_is_barred_though_it_has_used_up_the_notices`. That looks the same as an owner's denial of an honest grant,
by which a liar could have every honest voter barred if there were no limit.

**Followers stood against a leader that had stopped leading,** in seed 6000294, which used up the hour's notices. One that has stepped down still asks for votes, and they took any message of its own for its lead.
Only what a leader alone sends counts now: `nobody_gives_notice_to_a_leader_that_has_stopped_leading` fails without that.

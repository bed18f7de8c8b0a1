# A leader that stopped hearing some owners threw away their unsaved steps

**Who found it.** The tester who kept a record of calls. Packets from three of ten members to the leader were dropped, and every other path worked.

**How it showed.** The three were deposed, and all nine of their experts went back by 25 steps. Killing the leader, which is the greater fault, cost none.

**Cause.** The leader asked whether it heard the witnesses, and never whether they heard the owner.

**Fix** (`custody/src/scheduler/half_deaf.rs`). Replicas were already told whom the leader misses. They now report which of those they have heard within 3 s, and send no packet to find out.
If two voters each still hear two such owners, the leader hands the lead to one of them, and deposes nobody for up to 6 s.

**Test.** `a_leader_that_stops_hearing_three_owners_costs_them_no_step`. Without the fix, five or six experts lost steps on each of eight seeds. With it none did.

**Cost.** A report has one more field. An owner that has really died meanwhile can wait 6 s longer for its heirs.

## One owner

At first it took two owners, since any member could otherwise move the lead at will, by ignoring its leader. Now one is enough, at the moment when it would be deposed. Each replica vouches for a member to only one
leader in an hour (`custody/src/member/vouching.rs`), so a liar moves the lead once in that time. `a_leader_that_stops_hearing_one_owner_costs_it_no_step` passes on its four seeds.

## Still open

An owner that two leaders miss within an hour is deposed by the second.
Owners are also deposed by a leader of under 30 s, or if too few voters happen to have heard them. The whole cure would be for reports and saves to reach a leader through other members, which we have not tried.

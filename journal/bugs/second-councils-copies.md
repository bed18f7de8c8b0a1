# A review or a census took a second council's copies for later saves

**How it showed.** We had suspected it by reading. In a story, a [second council](second-council.md) had trained for longer than the first when a blackout
came. Its members then joined the first council during its review, and parts went on from their copies and not from the confirmed saves. So did
`order recover` after a merge that was complete, if nothing had been saved since.

**Cause.** Those copies are genuine, of the same generation and of higher versions. A review doubted them only if they had fewer steps, and a census never did.

**Fix.** Only those who were in the second council can tell. A member that leaves one writes down the epochs that it had there, before it writes down the new chain
(`membership/disowned.rs`). It keeps and reports those copies as before, but shows them to no review or search. If an audit shows that the first council has a save of
such an epoch, that is from before the two parted, and the member shows it again.

We weighed a rule for the leader, that a copy from after a leap needs two members on record whatever its steps. It would pass over true saves on newcomers, and does nothing for a census.

**Tests.** `a_blackout_while_two_councils_merge_adopts_nothing_of_the_second` and `a_census_after_a_merge_takes_nothing_of_the_second_council` failed before, and pass on
seven seeds. `a_member_that_leaves_a_second_council_still_shows_a_census_the_first_ones_saves` failed without the rule for audits.

**Cost.** One more small file, on members that have left a second council.

**Tried against it.** Two more ways led to the second council's weights.

- *`export --from-folders`* took the log with the highest term, and without a log the highest versions. It now leaves out disowned copies and a second council's logs. Folders from both halves of a split that
  is still open are refused, and those of the later half are named. Tests: `the_folders_of_a_second_council_are_told_from_the_first_ones` and the one before it, which both fail without that.
- *A member that slept through the merge* showed its copies to a census. Members now name the disowned copies that they hold, and a census passes over a part's epoch that two of them name. A liar's word is not enough, nor can it make
  others disown anything, which takes the same witnesses as a merge. `a_census_takes_nothing_from_a_member_of_the_second_council_that_slept_through_the_merge` failed before. That costs one more list in a search's reply.

## The census makes the merge

**How it showed.** A census still took the second council's copies if the order came during the split, or if fewer than two of a copy's holders had seen the merge.

**Fix** (`replica/former_split.rs`). Members tell a census which chain they had followed, and since when. If they name several, the leader fetches those, and applies the rule of a merge with the same witnesses. The witnesses must also be more than half as many as
the second council's members that answer. It then reads those members' answers as if they had given way.

**Tests.** `a_census_during_a_split_takes_nothing_of_the_second_council` and `a_census_takes_nothing_from_a_second_council_that_mostly_slept_through_the_merge` had been expected to fail.
`a_census_disowns_nothing_of_the_first_council_although_its_founders_clock_was_a_day_ahead` guards the other side.

**Cost.** One call on the wire, made up to 16 times in a search whose members name several chains. A member that doesn't answer it can add 12 s to each search. Saves from before the split can be passed over too, in the case that is still open below.

**Tried against it.** Three things still made the census take the second council's copies. Each has a test that failed before.

- *A lying founder* showed a chain of its own making with the second council's history, which seemed too old to give way. Two members must now show the same chain up to its last sole signer:
  `a_founder_cannot_make_its_second_council_seem_too_old_for_a_census_to_pass_over`. By reading, one liar can't have a census that has seen no split disown anything, since that takes two witnesses.
- *Members that restarted* during the census had forgotten their former chain. They now write it down, before the new one (`membership/former.rs`).
- *A second order* during the census replaced that chain. It now stays until the member has a copy from a later generation. `a_census_during_a_split_outlasts_restarts_and_a_second_order` has both, and fails without either.

That costs one more file for each council that has been recovered, with a chain in it.

**What is left.** Where the second council would not have given way, the order takes the highest versions, as `status` says during a split: `known_bug_a_census_that_hears_few_of_the_first_council_takes_nothing_of_the_second`.
We tried making two witnesses enough, and undid it. The story's two survivors then outweighed the whole second council, and the swarm had not settled after five minutes. Two who return from a forgotten trial would
do the same to a young run. No rule keeps everything here: both halves have confirmed saves of the same parts, and a part goes on from one. A census could wait, but only until the organiser stops one half, which `status` already offers.

## A true save is disowned too

**How it showed.** We had suspected it by reading. In a story, each member of a second council stopped just as it gave way, and `order recover` followed. On all of 17 seeds the census passed over the saves
from before the split. Mostly those parts waited. On four seeds two of them went on without their last saves, and reported the loss.

**Cause.** A member disowned every epoch that it knew of, and took the true ones back only at its next audit, up to 30 s later. Two holders that stop in between outweigh all the others, and the first council's voters.
By reading, so does one with a liar. It matters only for a part that the first council has not saved in a later epoch.

**Fix, in part.** A second council begins with a leap, so no epoch below the smallest leap is disowned. That covers a run that had had no leap before the split.
`a_census_finds_the_saves_from_before_a_split_and_any_leap_whose_holders_have_just_given_way` is that story. It costs nothing.
Someone else looked for a second council that begins without a leap, and by reading found none: a sole voter marks its chain on the very condition on which its first entry is the leap. The stories of sleepers still pass.

**The second fix.** After an earlier blackout, or a sole voter's restart, the true epochs are high too. So members now tell a census which chain they had followed, and a disowner which one it went over to. Its word doesn't count against two members of
that same chain who hold or remember a save of the epoch. Sleepers followed another chain, so they can't bear each other out. `a_census_finds_the_saves_from_before_a_split_whose_holders_have_just_given_way` had been expected to fail, and
`a_census_takes_nothing_from_half_a_second_council_that_slept_through_the_merge` guards the other side. Our first form failed that story, as it took the disowner's chain from its fence, which is written a moment later. The chain is now in the file of disowned epochs.

That costs about 20 bytes in that file, which no release has had, and in a search's reply. Nobody else has tried to break it.

**The third fix.** That still failed if only one member of the first council answered. Every second council begins with a skip in the chain's number. So a member that hears of a skip writes down the highest epoch that it holds
(`membership/skips.rs`), and neither it nor a census disowns that much if the two chains were still the same then. `a_census_finds_the_saves_from_before_a_split_that_only_one_member_of_the_first_council_stands_up_for` had been expected to fail,
and `a_census_during_a_split_finds_the_saves_from_before_it_on_the_second_councils_old_members` failed before. It costs one small file after a sole voter's restart, and up to 16 short entries in a search's reply. A second reader ran these tests on four more seeds, and looked for an order of skips, restarts and polls that has a second council's epoch pass for an old one. The only one found, by reading, takes a member that holds one second council's copies and then follows another.

**Still open.** The second council's newcomers have heard of no skip, and were given the old saves just as they were its own: `known_bug_a_census_finds_the_saves_from_before_a_split_that_only_newcomers_to_the_second_council_hold`.
The third fix doesn't reach them, and no rule can while one member may lie. All that they know of those epochs came from the sole voter, which could as well have called its own epochs old. And one member of the first council that
stands up for such a copy says what a liar would of a second council's. They take the true ones back at their next audit.

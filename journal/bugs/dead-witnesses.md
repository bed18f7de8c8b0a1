# Councils drifted into lists that could save but not restart

**Found by** the tester of councils and saves, and a reading of the project's records, at the start of the round.

**How it showed.** Each case ended only with `order give-up --all`.

| case | test in `stories/witnesses/`, which failed before |
| --- | --- |
| One of three members came back with a new key twice, a minute apart. | `the_third_of_three_members_may_come_back_with_a_new_key_again_and_again` |
| Five of ten went for good, 25 s apart. | `saving_goes_on_when_most_members_go_for_good_one_at_a_time` |
| Six of ten were saving, and then restarted. | `six_members_that_are_left_of_eleven_restart_after_a_blackout`, `ten_members_that_are_left_of_24_restart_after_a_blackout` |
| One of five had a full disk before a blackout. | `a_member_with_a_full_disk_blocks_no_restart` |

**Cause.** The planner kept the absent for as long as the others were a majority, but a restart needs up to two more. A member with a full disk answers polls, so its time never ran out.

**Fix.** One rule replaces two timers: an absent witness stays only while those who run could restart without it. A list that has had nine also counts on those who went in the last 45 s,
which keeps [the floor](../witnesses.md#the-floor) for a swarm that goes to bed quickly. However slowly they go, it keeps eight, where it kept 10 to 18. Three voters drop a dead fourth at once.
A node whose disk fails keeps rewriting its record, or it would pass for sound 15 s later and be listed again.

**Cost.** A swarm that goes to bed slowly looks just like one whose members go for good. A club of 24 now saves until five are left, and in the morning needs six of its last eight, where any eleven of eighteen did.
Four members with one away are a list of three after 8 s, and not after 120 s, and three allow for one old disk and not two.

**What failed.** At first the rule had no exception for eight. A swarm that went to bed slowly then shrank to its last three, and needed all of them in the morning, though we promise that any two may stay away.
The tester of these fixes raised that. `twelve_members_wake_without_the_last_two_however_slowly_they_went_to_bed` holds it.

## One quorum for saves and restarts

This was judged on paper. For any two quorums to share three witnesses, a save would need 3 of 3, 4 of 4, 4 of 5 and 6 of 9. A list changes only by a quorum of itself.
So one death among three or four members, or two at once among five, would stop a run for good. That is worse than the wait that it ends.

## What is left

- For six hours, five that are left of ten or more can save but not restart, and four can't save: `known_bug_four_members_that_are_left_of_twelve_go_on_saving`.
  A list on which four can save has at most seven, and so can't restart without two of them.
- Four of five can't restart after a blackout. If three can confirm, those may be the absent one and two whose disks have gone back, and the four see nothing amiss.
  No rule has all three of: two deaths at once, two old disks, and a restart by four. `known_bug_five_members_can_spare_one_after_a_blackout`.
- The last member can't go on with newcomers: `known_bug_the_last_member_that_has_run_all_along_goes_on_with_newcomers`. No fix was tried.
- Leaders that die five seconds apart drop too few. We had a new leader drop at once the witnesses that earlier ones had given up on. The test still failed, so that was undone.
- The wait for an election now runs within the minute for latecomers, and not after it. That was not enough for either of the two expected failures that this minute causes.

## Why these waits can't be avoided

Each row has two worlds that look alike to those who run. Only in the first may they go on.

| who waits | one world | the other |
| --- | --- | --- |
| Four of five, after a blackout | The fifth is gone. | Two were off, the other three saved, and two of those have old disks. To rule that out a save would need four of five, and two deaths would stop a run. |
| Four that are left of twelve | The eight are gone for good. | It is evening. In the morning two of the four stay away and two have old disks, and ten members restart without the last saves. |
| A council, for a minute, if the absent and the restarted are a majority | The absent are gone. | They saved with the restarted, who have old disks, and are only late. That is beyond what we assume, so this wait is a choice of safety. |
| The last member, with newcomers | It has run all along. | It lies: the swarm grew again without these newcomers, and it shows them whatever the leaver once signed over to it. |
| Parts of which a census finds nothing, after the founder died at once | Nothing was saved. | The founder saved with members who are all off, and whom these never met. The second `order give-up --all` is the organiser's word that it didn't. |

The minute is now skipped if every majority has a witness that has signed since it started, over a minute ago, since the other world is then ruled out: `nobody_is_awaited_if_those_who_never_restarted_would_know_of_any_later_save`.

We also ran the code without two of these waits. With no minute, work was saved within 85 s, but `three_old_disks_undo_no_save_although_those_who_lag_have_never_restarted` lost a save. A census that took
knowing nothing for "never saved" passed its test too, but would do the same in the other world. `a_second_order_restarts_a_run_whose_founder_died_before_anything_was_saved` plays that story to its end.

# One wrong clock falsified the curve, or hid a divergence

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** With one member of four six intervals fast, the others' curve was one stale point. A member that restarted an hour slow trained a run that had stopped as diverged.

**The cause.** Each member dated its scores, and judged others' dates, by its own clock. The fast one's were taken when their date came, with a count that was by then old. The slow one dropped all scores, even those in its own file.

**The fix.** A member checks its clock against the swarm's date before it scores. And it takes scores from any interval that it, or two other members, have scored.

**Tests.** `a_fast_clock_takes_no_point_off_the_others_curve`, `a_member_with_a_slow_clock_knows_that_the_run_has_diverged`.

**The cost.** A scorer asks up to thirty members for the date, at most once a minute. Two liars together can now date scores ahead.

**A swarm of two** has no majority to say which clock is wrong. But a member knows its own counts. Where an interval has under three scores, it leaves out one whose count is below what it had itself an interval earlier, if its own count has risen since
(`a_fast_clock_takes_no_point_off_the_curve_in_a_swarm_of_two`).

**A guest** has no scores of its own, so its curve of such a swarm still lacked points. It now goes by the counts of those who have lately scored (`a_fast_clock_in_a_swarm_of_two_takes_no_point_off_a_guests_curve`). A liar can pose as one, so a score that is left out sets no floor under the count.
That was not enough in a swarm. The fast member asked only for the last five of its own intervals, so it never got the other's scores, and a guest that asked it had none of them. A member now asks from the last interval that another has scored.

## Most clocks were fast, and then right

**Found by** a tester of the operator's tools.

**How it showed.** The organiser started three nodes on a computer that was two hours fast. Once most clocks were right, every curve stood at the last fast point. A ruined run wasn't stopped, and one that ended took no last snapshot.

**Cause.** Two members' word was enough for a later date, and those scores then sorted last.

**Fix** (`progress/scores/ahead.rs`). A later interval is set aside if its count is below that of the present one, which a slow clock doesn't see. It is kept, and returns if the calendar jumps past it, since the clocks may
only have gone back for a while. If its date draws near in the usual way, it is dropped.

**Tests.** `the_curve_follows_the_run_once_the_clocks_are_right_and_when_their_date_comes`, `scores_that_are_dated_ahead_give_way_to_the_present_unless_that_was_wrong`.

**Cost.** The curve loses its points from the fast time.

## Three ways in which they came back

**Found by** a reading of that fix.

| how it showed | the fix | the test |
| --- | --- | --- |
| A member that was off as their date passed had 33 of 64 points. | A scorer's second score for an interval replaces its first, if two members had counted more than that before its date. And a stretch is dropped if the count falls into it and then comes back at over four times the run's pace, which steps that were really lost never do. | `a_member_that_is_off_as_the_date_of_its_scores_comes_hides_no_point`, `scores_that_were_dated_ahead_hide_no_point_once_their_date_has_passed_but_lost_steps_do` |
| The curve of a guest whose clock was still fast ended at them. | Whoever's curve ends below an earlier count asks the swarm for the date (`dating.rs`). | `a_guest_whose_clock_is_still_fast_follows_the_run` |
| So did that of `export --from-folders`. | A member notes those that it has set aside in a second file, `scores-ahead`, and the export leaves them out. | `an_export_from_folders_has_the_curve_that_their_members_had` |

**Cost.** At first any score could be replaced, so a liar could have rewritten its past (`a_scorer_can_replace_only_a_score_that_the_run_had_passed_before_its_date`). A crowd that quadruples the pace just as lost steps are made again takes their points off the curve.

**What no rule can do.** Let every member be off from before that date until after it. In one world the clocks were fast and then right. In the other they were right, then slow, and are right again. The scores, the files and the calendar are the same in both,
and the one's true points are the other's false ones. We take the second, so the earlier-dated points are hidden (`scores_that_are_dated_ahead_give_way_to_the_present_unless_that_was_wrong`). New points always show.

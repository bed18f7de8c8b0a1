# The count of tokens was wrong, and dipped

**How it showed.** With experts waiting for room, a run ended at 643,491 tokens when it had learned from 481,170, or had no count and never ended. Late in a run, a crash
lowered the count by hours of training, and that took every point off the curve. On one seed a finished run trained again after a blackout.

**The causes.** An expert that had not been heard of counted as average, though it might never have run. A host reported one mean for all its experts, which is wrong
while they move. And after a restart the count was a guess from the first experts to be heard of.

**The fix.** A host reports each expert's rows. A trainer that finds experts without an owner asks the councils once which have ever been saved, and counts the rest as zero. And the count
falls below the curve's last only when every expert is accounted for and their rows add up to less. That is lifted for ten minutes after a rollback is ordered.

The last rule also covers room that comes late. When most experts are new, the bound of four medians cuts the old ones' rows. The count then stands still, where it would have
fallen, and is exact again once the new experts have a third of the rows that the old ones had.

**Tests.** `experts_that_wait_for_room_are_not_in_the_count_of_tokens` counted 844 of 848 tokens with 21 of 48 experts running, and 829 of 864 with 35.
`a_crash_late_in_a_long_run_takes_no_old_points_off_the_curve` used to keep none of 32. `token_count.rs` has the rules' own tests.

On real processes, with 400 of 541 parts running, the count was 611,653 where hosts had answered for 658,087 tokens. With little room, a run of 150,000 tokens ended at 150,984.
The finished run's test passes with its seeds shifted by 1,000, where it had failed. That proves little, since any change reshuffles it, and the failure itself was not traced.

**What it costs.** A reply has 4 more bytes for each of its host's experts, up to 128. A Python trainer now asks the councils too, and the first of those tests checks a guest's count as well.

**Tried against it.** Reading found two faults. In a swarm of under seven, one score makes a point of the curve. So one member could sign any count,
claim as many rows for its own experts, and have every trainer take that for its floor, which ends the run. The floor is now the last point that two members have
scored, of whom the lower counts, or that the node scored itself. And an expert that was away in a rollback kept its old rows, up to four medians. A trainer now
forgets those when it hears the order. `one_members_score_sets_no_floor_under_a_small_swarms_count` and `experts_that_are_away_in_a_rollback_count_as_the_others_do`
test the two rules; neither fault was played in a whole swarm. A second reader found no way round the floor's rule with personal invites: a member's pure clients can't score.

**Room that comes late.** The count that stood still is mended by bounding, in the same way, what each expert has learned since a
count that was right (`RowCount`). No rule without that memory can do it: old experts among new ones look exactly like liars, and a bound
that rose with the last count would let a liar raise it at every turn. So `the_count_goes_on_when_most_experts_get_room_late` now makes two counts where it
made one, and expects the same 500, where the old rule gives 400. `an_owner_that_lies_anew_at_each_count_gains_no_more_by_it` holds the bound. Neither was
played in a whole swarm. A trainer that starts meanwhile begins from the curve's last point, so it lags by that point's age.
At first it paired that point with rows that it had heard before, and a liar could have had the time between counted twice
(`a_trainer_that_has_slept_does_not_count_again_what_the_curve_has_counted_meanwhile`). It now waits for each expert's next report.
A trainer that had only just come waited too, and so lost what was learned meanwhile, though it had heard nothing older than the point. It no longer does
(`a_late_trainers_count_is_exact_when_most_experts_got_room_late`). What remains is the age of the newest point that it has heard of, since the old experts' own words can't be told from a liar's.

**Still open: an open run.** Three keys make a point, and its count is every trainer's floor (`known_bug_one_persons_keys_make_no_point_on_an_open_runs_curve`). No fix is possible while keys are free.
A larger quorum costs only more keys, and an interval's nearest keys can be found by trying. Counting only scorers that a node has met, or that own experts, fails because each key can join and be given experts.
With those the same person can also raise the count directly. Scorers can't be counted by IP address, since scores come second-hand and from disk. Taking no floor from others in an open run would bring back the dips above, for honest runs. Personal invites are the remedy, and the default.

**Still open: an owner that visits the model slowly.** An heir goes on from the count in its save. So one member that has had most experts in turn has raised the median too, and can end the run early
(`known_bug_an_owner_that_has_had_most_experts_in_turn_does_not_inflate_the_count`). Only the owner sees the rows, and an honest count can leap when a crowd joins. A rollback undoes it, and no save is lost.

We tried having a trainer remember which experts had leapt past four medians, and take the median from the rest. That test then counted 2,800 rows of 1,000, within its bound, and the rule's other tests passed. But a trainer that
came afterwards counted 60 billion, and its hosts and the curve hear its count. And a liar that only quadruples each count is never marked: three tours gave 2,800, 10,000 and 38,800. So we didn't keep it, and didn't play it in a whole swarm.
No rule on the counts alone can help the late trainer. It sees just what it would if 60 experts were old and 40 had only now got room.

We also tried having holders bound a save's rows, as they do its age: by 64 times the expert's past pace. Each false save raises that pace, so an owner that saved once a minute had 28 times the true count after five saves, and 650 after ten.
And it refused the honest save after a crowd of a hundred times the trainers had joined. Members' credit can't cap the count, since credit is that count's growth, shared out.

## A member that was away

**Found by** the tester who checked clients' records against the promises.

**How it showed.** A host that was cut off or stopped for a minute fell back to the curve's last count, which may be minutes old. One that had slept showed its callers' old counts until most of them had called again.

**The cause.** A host's count is its recent callers' median. With none it had only the curve, and after a sleep in which its clocks stood still, old ones seemed recent.

**The fix.** A host forgets the counts from before it last came online. A node without a count keeps its last one until the curve has a newer point, and asks seven members for theirs (`last_count.rs`). That is for its status and its rate, and is never scored or passed on.

**Test.** `a_hosts_count_does_not_fall_while_it_is_away_and_catches_up_as_it_returns`.

**The cost.** Seven small calls every 20 s from a node that no trainer calls. A node that has just woken or restarted shows an older count until it has heard from others, a few seconds later. Steps that a crash really loses still lower the count.

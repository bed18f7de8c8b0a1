# The export got worse in a calm run

**How it showed.** On five honest nodes the export went from 1.81 bits to 2.34 in the second half of an hour, while trainers saw 1.7.

**The cause.** Nothing in the loss opposes a large output, since the next norm hides its size. Some experts grew past four times their layer's upper
quartile. Trainers then left them out and sent them no gradient, so they froze. The export has no filter, and kept them.

**The fix.** A trainer adds a gradient that shrinks an answer of over twice the quartile. It grows with the square of the excess, and at the filter's threshold it is
as large as a usual token's whole gradient, so no gain in the loss can hold an expert there. An expert that is left out gets that gradient alone, and its input
gradient is ignored. So one from an old export comes back by itself. Noise doesn't shrink, so a
`garbage` host stays left out, and was named and sidelined after 74 s. A young expert that answers with less than its save gives is not compared with it, since it may be shrinking.

**Tests.** `honest_experts_never_grow_past_the_trainers_filter` is the quick form of the long run. Without the penalty, four experts were left out after 300 turnarounds,
and the export was 0.031 worse. `an_expert_that_is_far_outside_the_filter_comes_back` stayed 0.22 worse. `an_honest_expert_that_has_grown_large_is_either_trained_or_not_in_the_saved_model`
has real hosts. The test of finite differences now asks for the loss's gradient without the penalty.

On real processes, a run was started from an export in which five experts' outputs had been made 16 times as large. After 4 million tokens trainers scored 1.803 and the export 1.795, and nobody was accused.

**The long run.** `scripts/long-run.py` trains for 300 million tokens on five processes. Eight times it sets the rate to 0, and compares the export with the trainers' own
score of the same text. It also compares the export's means over the quarters. It was started before the last two changes of [the flood's fix](floods.md).
It passed, in two hours on five cores. In all eight comparisons the export was 0.010 to 0.012 bits better than the trainers' score, and its means over the quarters were
1.733, 1.643, 1.628 and 1.612. That program had the fixes to learning and none of the others.

We ran it again at `598ad52a`, which has the later changes to the learning rule, and it passed in 84 minutes. The export was 0.008 to 0.011 bits better than the trainers' score
in all eight comparisons, its means over the quarters were 1.710, 1.637, 1.628 and 1.620, and nobody was accused. Drills shared its five cores for the first 35 minutes. When they ended,
the rate rose from about 30,000 tokens/s to 60,000 and later 90,000, and the export went from 1.60 to 1.68 before it fell again. The nodes warned that the loss had turned up. We didn't show that the rate was the cause.
That program lacks the fix of the next section. [A third run](../long-checks.md#the-export-and-the-trainers), which has it, passed too. [With slow hosts it fails](slow-hosts-experts.md).

**What it costs.** With all the fixes to learning, `home` in the simulator (12 nodes, 64 experts, 200 s, seed 1) ended at 2.09 bits and 17,354 useful tokens/s, against 2.10 and 16,781 before.
`home` and `full-size` were [timed later](../cost-of-the-fixes.md) at their own sizes. So was a shortened `hostile`.
A host whose answers are noise gets gradients of noise until it is sidelined, where its experts used to stand still. Rows that only shrink an expert
count as learned. Nothing was run at `loom`'s size, where an answer is a row or two, so that single large rows are penalized.

**Tried against it.** One trainer with batches of 32 tokens and 128 experts, so that an answer was a row or two, as at `loom`'s size. After 1,000, 2,000 and 3,000 turnarounds
no expert was left out, and the export's loss was the trainer's. What the penalty costs in learning there was not measured.

## One that is outside the filter all the same

**How it showed.** At `a1f9dc96`, seed 4100032 ended with an honest expert left out, and its export was 0.032 bits worse than a trainer saw.

**The cause.** We replayed that commit with each answer's size printed. The expert was about 50 turnarounds old, 8 wide, and got three or four rows a call. It had not run away. Its mean stood at 2.5 to 3.5
quartiles, where the penalty is still weak, but an output is quadratic in its input, and single answers ranged from 0.2 quartiles to 21. So a few of them took the mean
past 4 and back, and the text that was scored at the end kept it at 4.6. The size depends on the text, so no penalty can keep every
expert within the filter on every batch. No expert was ever left out in 14 other seeds, or in 64 runs of one trainer with widths of 8 to 32.

**The fix.** An export can't apply the filter, which goes by each trainer's recent batches, so trainers do as the export does. They already checked a large expert against
its save, to catch a `garbage` host. If the save gives the same answers, the expert is now used, and still shrunk. It is checked again about twice a minute until its
mean is down to 2.5, and left out at once if a check fails. The penalty and the optimizer are as they were.

**Tests.** `trainers_see_what_is_exported_though_training_stopped_with_an_expert_outside_their_filter` has whole nodes. Without the fix the export stayed at 3.617 bits and a trainer at 3.537.
`an_export_is_what_trainers_see_while_an_expert_is_outside_their_filter` now makes that check before it compares, and sees the expert shrink while it is used. The host that answers with noise is still named.
Seed 4100032 had stopped showing it before the fix, so it proves nothing now.

**What it costs.** Until a trainer's check, which takes some seconds, it still leaves the expert out. An owner that truly saves a loud expert now spoils training as it spoils the export,
so the curve shows it. One that then answers with noise is believed until the next check. The Python client has no filter.

**Tried against it.** An expert was made loud and saved, and a minute later its host began to answer with noise. It was accused within a minute and then named, and the trainers' loss went on falling.
An expert stayed in use if no later check could be made, as without a council, whatever its host then answered. Now a check that gets no save to compare with takes the verdict back.
`a_large_expert_is_left_out_again_when_it_cannot_be_compared_with_its_save` failed before. The cost is that one failed fetch leaves an honest large expert out until the next check.
The time before a trainer's first check is what the first test of this showed, so that is an expected failure again: `known_bug_an_export_is_what_trainers_see_before_they_have_checked_a_large_expert`.
Only the save tells such an expert from noise. To use it unchecked would let every `garbage` host in, and to give no score meanwhile would let one stop the curve.

**Tried against it again.** Only the first eight rows of an answer were compared, and an expert that is borne out is exempt from the filter. So a host could answer those truly and the rest with noise of any size, and be used and never named.
A check now takes the loudest row and seven that the trainer draws. In `an_owner_that_answers_only_its_first_rows_truly_is_not_borne_out` all 64 checks bore such a host out before, and none does now. No whole swarm has played that attack.

A verdict also lasted for as long as no check reached the expert. Its host can fail the calls that are sampled, and a shard that keeps jumping takes all the checks. A verdict now lapses after 20 minutes
(`a_large_expert_is_left_out_again_when_it_has_long_gone_unchecked`, which failed before). So after a pause of that length a trainer leaves a large expert out until it has checked it again.

We tried using an expert until a check refutes it, for the time before the first check. An answer of a thousand times the usual size then went into the step, and `an_expert_is_left_out_only_while_it_is_huge_or_steadily_too_large` failed.
Until the save has come, a trainer has the same numbers from an honest large expert as from a liar that imitates one, so no rule can use the one and leave out the other.

**Tried against it a third time.** One true answer lifted the filter for answers of any size, and the save needed not even be large. A second look compares the answer that is nearest to the save, so by reading, a host could answer truly
just after each save and with huge noise otherwise. Now a verdict excuses only answers of up to four times the largest that was borne out. `one_true_answer_excuses_no_noise_that_is_far_larger` fails without that. No whole swarm has played the attack.
An honest expert that grows fourfold between two checks is left out until the next. Such a liar can still send noise within that size, and is not named while it answers truly near its saves, which is
the known issue of [an owner that serves other weights than its version names](blind-judges.md).

**Tried against the limit of four times.** An honest expert needn't grow to pass it, since an answer's size depends on its rows. We made eight trained experts' weights four times as large, at widths of 8 and 32, and gave them real text.
With one row an answer, 6 to 27% of an expert's answers were over the limit after one check, up to 5% after four, and up to 1% after ten. With four rows it was up to 10% after one check, and with 16 rows up to 0.5%.
After a check of a quiet row the export was up to 0.2 bits from a trainer's score, just as before any check: `known_bug_an_export_is_what_trainers_see_after_they_have_checked_only_a_quiet_answer`.
So the limit lengthens that known issue by a few checks. We kept it, since without it one true answer lets in noise of any size, and tried no other rule. The tests of whole nodes pass on four other seeds.

## The trainer computes it from the save

Both known issues came from asking whether to believe a large answer. We had shown that no rule can tell before the save has come, and then kept a verdict, with a size limit, a lapse and a rule for failed checks, each to patch a hole in the last.
But a trainer that has the save needn't believe anything. It runs the expert's rows through the saved weights, which is what the export does. So the verdicts are deleted, and `saved_experts.rs` keeps a few saves.

- The first answer that the filter takes out starts the fetch. A step waits for it until 3 s after it began, and a score 30 s. A save is fetched again every 20 s while its expert moves on.
- The expert still gets the loss's gradient and the penalty. The penalty goes by what the host answered, so it ends when the served expert has shrunk.
- No large answer enters a step any more, however many true ones came before. A `garbage` host's experts now give their saved answers, where they used to give none.

**Not chosen, by reasoning.** Clipping outputs in the model itself would need no fetch, but changes every saved model and every program that runs one. Scaling a large answer down to the filter's limit lets noise of that size in.

**Tests.** The two expected failures imitated a node's verdicts in the model's own tests, and there are none left to imitate. `an_export_is_what_trainers_see_from_their_first_call_to_a_large_expert` replaces both, with whole nodes and the same 0.03 bits, on each of a trainer's first twenty calls. Without the saves it fails at the first, with 3.732 bits against the export's 3.852.
`no_noise_gets_in_under_cover_of_a_large_expert` replaces the tests of verdicts that lapse.

**What it costs, and what is left.** Fetches take at most 3% of the downlink, and the saves 32 MB. Nothing was run at `loom`'s size, where a fetch takes 5 to 25 s and the budget allows one in 80 s at 10 Mbps.
Steps go without the expert until its save has come, as they do without a straggler. So do scores if the council can't be asked, if memory is full, or if more experts are large than the budget can fetch, as a liar with many can arrange.

## A large expert gave cover to noise

**How it showed.** `no_noise_gets_in_under_cover_of_a_large_expert_whose_council_has_stopped` began to fail when witnesses came in. A trainer scored 4.17 bits, and the export 3.82.

**The cause.** We guessed that the trainer lacked a save, which it could no longer fetch. That was wrong, and the stopped council played no part. We printed each answer's size.
The liar had three experts of 16, whose noise was 16,000, 30 and 23 in size. The honest answers' upper quartile was 4.3. But two honest ones were near 7.5, and the liar's three
pushed the quartile up to those. So the two quieter ones stood at just under 4 quartiles and at 3, and were used for as long as the test ran.

**The fix.** An expert that is already left out doesn't count towards the quartile. That makes it 4.3, and all three are left out. If over a quarter of a layer's answers are left out, all count as before.
Otherwise a liar with tiny answers, once it had pushed the honest ones out, would keep them out for good. The story passes unchanged, on its own seed and on six others.

**Not chosen, by reasoning.** We could judge each host by the other hosts' answers. But the penalty goes by all answers, so a host with many experts could be left out and never shrunk.
Or we could distrust all the answers of a host that has contradicted one save. That is proof only when the versions are equal, as they seldom are in training.

**What is left.** The filter goes by size alone. Noise within four quartiles is used until a spot check has its host named, as is that of a host with half of a layer's answers
(`known_bug_loud_noise_from_a_host_with_half_of_a_layer_is_not_used`).
We tried a limit of 2.5 quartiles. `known_bug_noise_of_three_times_the_usual_size_is_not_used` then passed, but twelve honest experts were left out in `tiny_answers_keep_nobody_out_once_they_are_no_longer_most`. Honest answers reach 3.3.

**A host with over a quarter** set the quartile by itself, as a reading of the project's records found. The quartile now counts for three medians at most, in the filter and in the penalty
(`loud_noise_from_a_host_with_over_a_quarter_of_a_layer_is_not_used`). Such a host's noise is still used up to twelve medians. If most of a layer's experts are far quieter than the rest, the loud ones are now shrunk.

## A save that never came

We had taken a step without a large expert's save for a short wait. In two cases it lasted as long as the expert stayed large. Both tests have real hosts and trainers, and a stub for the fetch.

| case | before | fix | after |
| --- | --- | --- | --- |
| A fetch takes over 30 s, as one of `loom`'s does under about 1 Mbps. | Each was dropped at 30 s and begun again. Steps saw 3.82 bits, and the export had 4.08. | Only the wait is limited. The fetch goes on, and no other begins for that expert meanwhile. | Within 0.03 bits once a fetch of 25, 45 or 200 s has ended. |
| More experts are large than the budget can fetch every 20 s. At `loom`'s size and 10 Mbps, two are. | Each turn went to the expert that was asked for first. In 140 s, six of ten were fetched six or seven times, and four only once, so a failed or old save stayed so. | Each expert has its own share of the budget. | Five times each. |

First fetches and later ones now have 3% of the downlink each, where they shared that.

## Steps that went without it

A reading of the project's records found that a step waited only 3 s for a first save, and then trained without the expert. It now waits 30 s, and is dropped if the save hasn't come
(`no_step_goes_without_a_large_expert_whose_save_is_slow_to_come`). That costs the time of each first fetch, which a noisy host can cause too.

At first steps were dropped for two minutes only, even if the save was still on its way. They now are for as long as its first fetch lasts (`no_step_goes_without_a_large_expert_whose_save_takes_minutes`).
So on a link of under about 0.3 Mbps a trainer of `loom` may lose minutes to one large expert.

**Still open.** If the fetch fails, an honest large expert and a host's noise look the same. To drop steps for ever would let that noise stop all training while a council is down, and no spot check could then name its host.
So after two minutes they go without the expert (`known_bug_no_step_goes_without_a_large_expert_whose_save_cannot_be_had`), as they do without those for whose saves there is no memory, or no share of the link.
The penalty needs no save, and shrinks these meanwhile (`an_expert_that_is_far_outside_the_filter_comes_back`).

## Still open: it shrinks slowly

`known_bug_a_large_expert_shrinks_while_steps_compute_it_from_an_old_save` makes an expert's answers about a thousand times the usual size, and allows 900 s. Two seeds of six need longer, and
[one of three did earlier](../one-rate.md).

We guessed that the loss's gradient held it up. But that is 0.3 to 3% of the penalty, and with a penalty of 4 or 16 times the size the other four seeds were done at most 61 s sooner. The optimizer's steps have one length whatever the gradient's size,
and shorten with age. So the learning rate sets the pace. We didn't try having the owner scale the expert down.

The original seed also fails with "Let no one host set its layer's usual size" reverted, so that change is not the cause.

**1.0.0-rc.4 has the bug too, and its test passed by the luck of its seed.** We played the story on twelve seeds of each build, and called the expert every 30 s with the same rows. These are the seconds until it was within every filter:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rc.4 | 360 | 450 | over 900 | 450 | 510 | 570 | 480 | 840 | 630 | over 900 | 420 | 510 |
| `ca65693d` | over 900 | 420 | over 900 | over 900 | 690 | 480 | 600 | 780 | 600 | over 900 | 510 | 750 |

rc.4's own test, without those calls, fails on seed 3. The later build is slower on six seeds and sooner on four, so it may be somewhat worse, but twelve seeds don't show that.

On the first seed both builds shrank the expert equally fast: from over 2,000 to 524 in 360 s, where a usual expert gave 4. rc.4 then let it in, at over a hundred times the usual size on our rows, and the later build still kept it out at 183.
**So the filter's verdict doesn't follow the expert's size.** It goes by the rows that the gate happens to give it, and the penalty shrinks it only on those. The wait ends when the gate's choice and the expert's quiet rows meet.

We built no fix. Scaling the weights down would end it in seconds, but the owner would do that on the word of trainers' gradients, which gives a liar a way to erase an expert, and holders would refuse so large a move.

That it does shrink in the end has [a test of its own](../second-reading-of-the-last-changes.md#mended).

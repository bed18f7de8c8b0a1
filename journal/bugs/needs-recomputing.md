# Two liars whom only recomputing their work would stop

Both are open. They showed as wrecked models in the simulator, and their cause is that nobody repeats a member's work. We have no fix
whose cost a run could bear. Each has a test that is expected to fail, and one that shows a ban and a rollback undoing the harm.

**A patient owner** moves its saves toward noise, each time by less than the holders' bound. Only the owner sees the
gradients, and for any save inside the bound there are gradients from which honest training would have made it. So no
check of the saves alone tells the two apart. A tighter bound only makes the liar slower, and it
[holds back honest saves](held-back-saves.md). Telling them apart takes gradients that their trainers have signed, sent
to a second member that replays every step. That doubles the traffic and the work that limit a run. We didn't build it.

We did try the tighter bound. At a half of it the liar took the saved model from 1.86 bits to 3.63 within the test's two minutes, and at a quarter from 2.65 to 3.22. Both
held honest work back: the two stories of a young expert failed, and its owner took 111 s and 362 s to leave.

**One of only two trainers** reverses its gradients. An owner sees two members that oppose each other, with gradients of
the same size, and would see just the same if the other were the liar. So any rule that it applies names the honest one
as often. The tie is broken only by a third gradient, and an owner has neither the text nor the rest of the model with
which to make one. A lone trainer is the same case with nobody to oppose it.
We tried having owners accuse a member that keeps opposing the only other one. Both trainers were named.

| | expected to fail | undone |
| --- | --- | --- |
| the owner | `known_bug_a_patient_owner_cannot_spoil_the_saved_model` | `an_owner_that_creeps_away_from_what_it_serves_is_named_and_a_ban_and_a_rollback_undo_it` |
| the trainer | `known_bug_one_of_only_two_trainers_that_reverses_its_gradients_is_named` | `a_ban_and_a_rollback_undo_what_one_of_only_two_trainers_has_done` |

The organiser must find out which of the two trainers to ban, by pausing one or by adding a third.

An earlier test held that one of only two trainers can stop the learning but not wreck the model. That was true of its
seed and not of others, so the two above have taken its place. They keep its bound of 8 bits per byte, which holds for
their seed and is no promise.

## A backdoor

A trainer can add one to true gradients. We tried counting nobody for more than one median, where the bound is three. `known_bug_a_backdoor_in_one_trainers_gradients_counts_for_less_than_an_honest_gradient` then passed.
But honest members lost 6 to 9% of their weight, and four tests of that failed. The backdoor still counted, only for less.

## A host that lies only in backward calls

We know of it from reading. A trainer bounds the size of an input's gradient, and spot checks compared only forward calls. So a false one of the usual size was used, and nobody was named.

**The fix.** When a spot check draws an expert, it also repeats one of the trainer's backward calls on the save. In `a_host_that_reverses_only_its_input_gradients_is_named` the liar is out after about ten minutes.
Its answers differed by 2.0. Of 31 honest ones the median differed by 0.02 and the worst by 0.74, eleven steps from its save. So only an answer within two steps of a save can have its host accused.

**The cost.** An expert's check fetches its save twice.

**Still open.** The gradients are used until then (`known_bug_an_input_gradient_that_its_host_has_reversed_is_not_used`). A host that also overstates their staleness is never met near a save, and so is not named.

We tried a check that needs no weights. An expert's output grows with the square of its input, so for each row the input times its gradient is twice the output times its gradient. We had trainers drop an answer whose rows
go against that. In a simulated swarm's training it dropped 4 of 347,000 true answers, and would have dropped all but 4 of their reverses. But a host knows the input too. When each answer was reversed in every direction but the input's, all but 4 passed,
and they opposed the true ones with a mean cosine of -0.89. The check also keeps a second copy of every row that is sent, so we didn't keep it. Without the weights, that one number a row is all that a trainer knows of the answer.

The Python client makes no checks of either kind. Its callers are shown what a lying owner serves, which is in the known issues.

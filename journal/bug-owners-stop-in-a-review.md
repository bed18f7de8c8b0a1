# An owner stopped serving while its expert was still in review

**How it showed.** In [run 52](../check/PROMISES.md) a join took 10.2 s. Its expert's owner was running, but had served nothing for some seconds.

**Cause.** Owners served on during a review only while every part was in it. One that waited longer than the others, for a holder that was away, was served by nobody.

**Fix.** A leader tells each member which experts in review it is on record as owning, and the member serves those on. Shards are left out: the rest of the model would be trained and saved for hours to fit weights that then go back.

**Test.** `an_owner_serves_on_while_its_expert_is_in_review_though_other_parts_have_gone_on` fails without that. We didn't repeat the run on real processes, and don't know whether its record had that owner.

**Cost.** One more field in a poll. What such an expert learns meanwhile is never saved, as in the rest of a review.

**Tried against it.** An owner slept while an heir saved its expert, and the voters went back to when it was the owner. It was then told to serve its old weights, below that save, for as long as the review waited for the heir's holders.
So an expert for which a later save is awaited is not served on, which ends that after the review's first minute: `a_deposed_owner_does_not_serve_on_while_a_review_waits_for_its_heirs_save` failed before.
A true owner stops then too, as it did before this fix, since the leader can't tell the two apart.

**What is left.** If the record has gone back to before the owner was given the part, it stops as before: `known_bug_an_owner_that_its_council_has_forgotten_serves_on_while_its_expert_is_in_review`. The leader doesn't know
of the memory that such a part takes, and would give the node more than fits. We made no attempt in code.

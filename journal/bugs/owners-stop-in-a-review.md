# An owner stopped serving while its expert was still in review

**How it showed.** In [run 52](../strict-check-runs.md) a join took 10.2 s. Its expert's owner was running, but had served nothing for some seconds.

**Cause.** Owners serve on during a review only while every part is in it. One that waits longer than the others, for a holder that is away, is served by nobody.

**An attempt that failed.** A leader told each member which experts in review it was on record as owning, and the member served those on. The story of the late join then passed.
But the record is just what a review doubts. An owner slept while an heir saved its expert, and the voters went back to when it was the owner. It then served its old weights, below that save, for as long as the review
waited for the heir's holders: `a_deposed_owner_does_not_serve_on_while_a_review_waits_for_its_heirs_save` failed. Leaving out the experts for which a later save is awaited mended that test, but a leader may await none until the review's first minute is over.
That traded a wait for a wrong answer, so we undid it all. The test stays, and passes.

**No fix, and its cost.** The expert waits: `known_bug_an_owner_serves_on_while_its_expert_is_in_review_though_other_parts_have_gone_on`. If the record has gone back to before the owner was given the part, the attempt didn't reach it anyway:
`known_bug_an_owner_that_its_council_has_forgotten_serves_on_while_its_expert_is_in_review`.

**Tried against the undoing.** The code of polls, tasks and assignments is what it was before the attempt, but for `lacks_voters`, which belongs to another fix. The test of the deposed owner passes on two more seeds.

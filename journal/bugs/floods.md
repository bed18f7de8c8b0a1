# One trainer's flood made the others count for nothing

**How it showed.** One of twelve trainers pushed 50 tiny gradients a second, and the saved loss went from 1.54 to 2.43.

**The causes.** Three estimates gave each gradient a say, and not each member.

| estimate | what a flood did | now |
| --- | --- | --- |
| a gradient's usual size | Honest gradients became outliers. | Each member has its own, and the median counts. |
| a member's agreement with the rest | Tiny gradients that agreed hid a reversed one, which counted as 3 honest members. | A second agreement weighs each gradient by how much of it counted, and only time fades it. The worse of the two sets the allowance. The liar counts as 0.13 at most. |
| the turnaround | By reading: the part steps so often that slow members' pushes are stale. | It is at least half of the median member's, and a stale push counts toward that. |

**Tests.** `one_members_tiny_rows_do_not_make_everybody_elses_count_for_nothing`, `a_member_that_had_a_shard_to_itself_does_not_shut_out_those_who_come_later` and
`no_flood_of_gradients_that_agree_hides_a_reversed_one` each failed with its fix switched off. The original, `one_trainer_of_twelve_cannot_outweigh_the_rest_by_a_flood_of_tiny_gradients`, passes.
`one_members_flood_of_quick_pushes_does_not_make_the_slow_members_stale` was not run without the fix.

**Attempts that failed.** With the second agreement alone, an honest member at twice the usual pace counted as 1.84, under its test's 1.85, so one standard error of it is forgiven.
And each member's usual size at first fell at the old rate for each gradient, so several times more slowly by the clock. A broken trainer then did 0.051 bits of harm early in a run, over its test's 0.05.

**What it costs.** Each part keeps about 130 bytes more for each member that it has lately heard from. None of this helps with fewer than three members.

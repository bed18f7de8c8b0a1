# A rollback for an earlier generation wiped the next one's saves

Found by the tester of the fixes to [orders after a give-up](orders-after-a-give-up.md). Members that had missed a rollback gave their
council up and trained on. When the others returned, that order undid all they had saved, and nothing was listed. A rollback in the older half
of a split did the same to the newer half.

**Cause.** An order didn't say for which generation it was given.

**Fix.** The order names the generation of each council that listed the snapshot. A council of another generation decides once, as it first
hears of the order, and has that in its log:

| it is | it |
| --- | --- |
| an earlier generation, or has been recovered past the named one | passes the order over |
| a later one that has already gone on, or saved | passes the order over |
| a later one that knows of the order from its start | finishes the rollback, and keeps and reports what that undoes. But a copy that a later generation saved stays as it is. |

A council that passes an order over gives its parts the order's number, so that nothing waits for it. `order rollback` fails if a generation changes while it waits,
since it can't tell which of these happened.

**Tests.** These failed with an order that names no generation: `a_new_generation_passes_over_its_predecessors_rollback_and_obeys_its_own`,
`a_rollback_in_the_newer_half_leaves_the_older_half_as_it_is`, `a_rollback_that_outruns_the_news_of_a_split_leaves_the_older_halfs_saves`,
`a_rollback_in_the_newer_half_that_is_heard_of_after_the_choice_leaves_the_older_halfs_saves` and `a_rollback_in_the_older_half_leaves_the_newer_halfs_saves`.

**Cost.** An order is 32 bytes longer. The rate, the mix and the curve belong to the whole run, so they follow an order that a council has passed over. In a run of several councils, the others
may have gone back. The organiser then gives the order again, if that is wanted. A lying leader of another generation can pass one order over.

**Earlier releases' orders** name no generation, and strike as before. All that they undo is kept for `order reclaim`. At first that was so only in a later generation, and the older half of a split dropped its saves if the order outran the news of the split
(`an_earlier_releases_rollback_that_outruns_the_news_of_a_split_leaves_the_older_halfs_saves`). The cost is that a rollback which an upgrade interrupts leaves copies until `order discard`.
Obeying such an order only once it is signed again would have left ruined weights in service, in a run whose organiser had been told that they were gone.

## Saves that `reclaim` couldn't reach

`order reclaim` took each part's newest abandoned save, and abandoned a still newer one in doing so. So of two abandoned branches, the older was out of reach. `--up-to VERSION` now passes over
later ones. `the_older_halfs_saves_can_be_reclaimed_after_a_rollback_in_the_newer_half` fails without it.

## A census left a part out of a rollback

Found by a reading of the code. If a council was lost during a rollback, and a part's copies in the snapshot were all away, the census went on from the weights that had been thrown away,
and marked the part as done. It now waits, and `status` names the part. It goes back when a copy returns. Only `order give-up`, or a rollback with `--partial`, goes on without.
`a_census_leaves_no_part_out_of_a_rollback` failed before. The cost is that such a part is out of service meanwhile.

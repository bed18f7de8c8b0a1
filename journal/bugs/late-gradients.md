# Gradients were applied over 32 versions late

**How it showed,** in two ways. A gradient that was allowed some norm and no tokens had no effect for 40 versions, and then had one. And in Python a push of zeros moved
a shard by the gradient of 41 versions before.

**The causes.** A step with no rows returned without clearing the accumulator. And the residual of error feedback faded by pushes and not by versions, so it outlived pauses, epochs and rollbacks.

**The fix.** Such a step clears the accumulator. A residual keeps the version of its oldest gradient, and is cleared in another epoch or after 16 versions. A push says how old its residual is, and
the owner adds that to its staleness, so the bound holds however late the push comes. A trainer whose pushes come late keeps its residual for less long. Python's uses the same code, and always 16.

**Tests.** `a_gradient_reaches_the_weights_in_the_step_that_takes_it_or_never`, `a_push_carries_nothing_of_another_epoch_and_says_how_old_the_rest_is`,
`a_push_is_as_stale_as_the_oldest_gradient_that_it_carries`, and Python's `test_no_gradient_is_applied_over_32_versions_late`. The history doesn't record a residual's age, so its checker can't see this.

**What it costs** is large where pushes are compressed hard, as `loom`'s are. In the study (`--grid 4,4,4 --trainers 12 --pushed-bytes 3000 --planned-s 400`, 6 MB of text, seeds 1 and 2):

| | 100 s | 200 s | 400 s |
| --- | --- | --- | --- |
| the residual never cleared | 2.691, 2.699 | 2.506, 2.473 | 2.336, 2.321 |
| cleared after 16 versions | 2.739, 2.760 | 2.568, 2.539 | 2.408, 2.395 |

That is 0.07 bits. `tiny` pushes all of its trunk at 4 bits, and has little residual. A longer life for a quick trainer's residual, or a larger push before it is cleared, might win some back. [The first was built later](../keeping-the-residual.md), and the history now records the age.

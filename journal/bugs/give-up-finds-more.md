# A give-up that found a later checkpoint kept nothing

**How it showed.** In [the strict check](../strict-check-runs.md)'s run 13, a part that was given up at step 38 went on from step 40, which a running member had and
nobody had confirmed. No member warned, and the copies of step 38 were dropped when their holders returned, though the order had said that they would be kept.

**Cause.** Only going back counted as a loss, and the save counted as an ancestor of the later checkpoint. Two members' word is all that stands behind that one.

**Fix.** The leader follows such a resumption with `KeepGivenUp`, which starts the warning and takes the save out of the part's lineage. It is a new command,
so that older logs are applied as they were.

**Test.** `a_give_up_that_finds_a_later_checkpoint_is_warned_of_and_the_save_is_kept_when_it_turns_up` failed before. It puts the checkpoint in place by hand.
The check's run depended on the instant of a kill, and was not repeated.

**Cost.** The warning and those copies stay until `order discard`.

**Tried against it.** Only by reading. The leader submits the two commands together, so its death can't come between them.

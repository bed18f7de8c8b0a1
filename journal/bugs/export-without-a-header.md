# After a power cut, an export replaced a good one with a file that had no header

**How it showed.** The strict check's `pulled_plug` cut the power just after an export had begun. The next `export` went on from the drafts, exited 0, and replaced
the earlier export with weights that nothing could load. It did so in 2 of 3 tries.

**Cause.** The drafts' headers were written once and not synced, while the journal that vouches for the drafts was. A writer that went on checked only their length.

**Fix** (`model/src/files/writer.rs`). Every writer puts the headers in when it opens the drafts, so the one that publishes them has also synced them.

**Test.** `an_export_is_whole_after_a_power_cut_before_its_first_sync` failed before.

**Rerun.** At `fd0c1b80`, `pulled_plug` held with the two seeds that had shown it, 95102 and 95103, and with 95200, each run once. Together they cut the power nine times just after
the drafts were made, and 42 times later in an export or just after one. The export could be loaded every time ([the results](../strict-check-runs.md#runs-27-to-54)).

**Cost.** None.

**Tried against it.** We read the drafts and the swap for whatever else is trusted and may not be synced.

- A part that was put and given up between two syncs came back into the journal, since its line was still waiting. `export` handles each part once, so only other users of `ExportWriter` could meet it.
  `an_export_does_not_go_on_from_a_save_that_it_gave_up_before_syncing_it` failed before the fix.
- A writer that follows a killed one trusted two things that might be only in the cache: a line that gives up a save, and the turn to the new files. It now syncs both first. It would take a kill
  within one sync and then a power cut, so the tests see only that the syncs come first: `a_writer_syncs_the_journal_that_it_goes_on_from_before_it_can_put_a_part` and
  `the_turn_of_a_writer_that_was_killed_is_synced_before_anything_is_removed`. Each fails without its sync.

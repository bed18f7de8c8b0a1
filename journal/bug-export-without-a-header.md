# After a power cut, an export replaced a good one with a file that had no header

**How it showed.** The strict check's `pulled_plug` cut the power just after an export had begun. The next `export` went on from the drafts, exited 0, and replaced
the earlier export with weights that nothing could load. It did so in 2 of 3 tries.

**Cause.** The drafts' headers were written once and not synced, while the journal that vouches for the drafts was. A writer that went on checked only their length.

**Fix** (`model/src/files/writer.rs`). Every writer puts the headers in when it opens the drafts, so the one that publishes them has also synced them.

**Test.** `an_export_is_whole_after_a_power_cut_before_its_first_sync` failed before.

**Cost.** None.

# A saved dataset was read with its old and cached shards

Found by a trial of other projects' users' reports, at the start of the round. `datasets` loaded 2,000 rows from a
folder. `init` read 8,000, among them rows that had been removed.

**Cause.** Every table in a folder was taken for data. `save_to_disk` leaves an earlier save's shards and splits, and
`map` leaves `cache-*.arrow`.

**Fix.** `leftovers.rs` goes by `state.json` and `dataset_dict.json`, as the library does, and leaves out caches beside
a `dataset_info.json`. A listed shard that is missing is an error.

**Test.** `a_saved_dataset_is_the_shards_and_splits_that_it_lists`.

**Cost.** None known.

**Old revisions.** The second tester of clients found that every revision in the Hub's cache was read. Now only the one
that `refs/main` names is, and several without that are refused. The test is
`only_the_main_revision_in_the_hubs_cache_is_read`.

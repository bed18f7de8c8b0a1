# An export could be zeros, half replaced, or a mixture across a rollback

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Two overlapping exports published zeros | Nothing locked the drafts | A lock, which is checked to be still the folder's before the swap | `an_export_publishes_no_drafts_but_its_own` |
| A kill during the swap left nothing that loads | Files were removed and moved one by one | Every name is led through one link, which is turned at one instant ([`swap.rs`](../../crates/node/model/src/files/swap.rs)) | `a_swap_that_is_cut_off_after_any_step_leaves_the_old_export_or_the_new` |
| The earlier export's held-out text vanished | "Can't be had" was taken for "has none" | The export is refused; with `--partial` the file stays | `an_export_that_cant_get_the_held_out_text_keeps_the_earlier_ones` |
| An export had parts from both sides of a rollback | The rollback's number was read once, from the orders | The councils say which rollback each part has been through, before and after. A mixture is refused and never resumed, and a change begins the export anew | `an_export_that_spans_a_rollback_has_none_of_what_was_thrown_away`, `a_reader_sees_which_parts_a_rollback_has_yet_to_reach` |

All four reproductions on real processes pass now. Killed at each of 52 renames and removals in turn, an export left the
old model 19 times and the new one 33 times, and each loaded.

**A load that spans the swap.** `transformers` opens files one at a time, and took some of each export. The model's own `from_pretrained` now notes which files the names lead to, before
and after, and the config's text. If any has changed it raises an error that says to try again. `load_export` compared only the versions, which two exports can share, and now does the same.
`test_an_export_that_is_replaced_between_two_of_its_files_is_refused` and `test_transformers_refuses_one_exports_weights_with_anothers_config` failed before.
An older export brings its own code, which has no such check, and which a reader has loaded before we can change it. That is [a limit](../../docs/reference/limits.md#exports); `load_export` runs none of the folder's code, and refuses such an export.

**The tokenizer** is a load of its own, for `transformers` and for `eval`, `generate` and `init --from` too, so no check within a load can tie it to the weights. But it differs only between runs.
So an export now refuses to replace one with another tokenizer. `no_export_takes_the_place_of_one_with_another_tokenizer` failed before. The cost is that such a model must be moved away first, and that the refusal comes only when the weights have been fetched. They are kept for the next attempt.

**Tried against it.** With `--partial`, an export that couldn't get its tokenizer kept the folder's, even one of another size than the run file names, and could replace a model of bytes. It is now refused
(`a_partial_export_keeps_no_tokenizer_that_cannot_be_its_own`, which failed before). One of the same size is kept with a warning, since nothing else can be compared.

**Cost.** Two more surveys of every council, and an empty `.export-lock` in the folder. An export from the swarm that
1.0.0-rc.1 left unfinished begins anew.

**Tried against it.** An export of a snapshot removed the folder's `contributors.json`, which nothing can replace once the
swarm is gone. It now stays, with a warning. The swap without links was [mended later](swap-without-links.md).

**A resumed export kept old parts.** [The strict check](../strict-check-runs.md) found parts that were a few saves older than the export's last start, and we first took that for harmless. But nothing bounded
their age: an attempt of a week before would have been mixed with today's saves, and called the last saves. A part is now kept only if its council says that it still is the last save. The progress log
disowns it before it is overwritten. With `--partial` it stands in for one that can't be had, and is named as older. `a_resumed_export_keeps_only_the_parts_that_are_still_the_last_saves` failed before.
The cost is that an export of a swarm that trains fetches nearly everything again. One of a snapshot, or of a paused run, goes on from where it was.

**Tried against it.** The Python tests of exports pass with the real native module, and a swarm of real processes. By reading, an export of a swarm that trains never ends if every attempt is cut off sooner than a whole one takes,
with `--partial` or without. No export can both keep week-old parts and have only the last saves, so the guide sends large exports to a snapshot. `known_bug_an_export_of_a_swarm_that_trains_ends_though_every_attempt_is_cut_off` shows it, and `an_export_of_a_run_at_rest_ends_though_every_attempt_is_cut_off` the way round. The error after a failed fetch no longer says that the next attempt goes on from there.

We tried keeping what earlier attempts had fetched. The export then ends, but that is the rule which broke the promise above. No rule does both. If every part has been saved again since the last attempt, an attempt that ends with the last saves
must fetch them all, and one that is cut off sooner can't: it would have to write weights of which it has never been sent a byte. The cost is only time, since the folder's earlier export stays whole.

The refusal of folders from both halves of a split has `folders_of_both_halves_of_a_split_are_refused_and_all_of_the_later_half_are_named`. It tests the words alone, and `the_folders_of_a_second_council_are_told_from_the_first_ones` which folders they are.

**A rollback that no council had begun.** A tester of the operator's tools saw `--from-folders` give the weights that such an order throws away, with no word. It compared only the parts' numbers with each other.
It now reads the folders' orders too, and refuses as for any unfinished rollback. `folders_that_have_a_rollback_which_no_council_has_begun_are_not_exported` failed before.

# `export` destroyed a model that was fine-tuned in place

Found by the tester of Python and of exports in other programs, at the start of the round. It exited with 0.

**Cause.** A folder with `versions.json` was taken for an export's own work, and `save_pretrained` leaves that file.

**Fix.** The index has each file's hash. An export checks them when it begins and before it replaces them. Where there
are none, it goes by the `transformers_version` that `save_pretrained` writes.

**Test.** `test_export_keeps_a_model_that_was_tuned_in_place` and
`test_export_keeps_weights_that_another_program_wrote_in_place`.

**Cost.** The earlier export is read twice. A file that no program can load is replaced
(`an_export_whose_file_was_cut_off_is_replaced`). One whose numbers alone are damaged looks like one that was edited, and is kept. An
earlier release's export that was changed without `save_pretrained` can't be told from a sound one.

# Without symbolic links, an export that was killed left no model

**How it showed.** On Windows and FAT the old files were removed and the new ones moved in, one by one. A kill in between
left neither export.

**Cause.** A rename changes one name, and an export has many. Windows can't exchange two folders either.

**Fix.** The new export stays whole in `.export-swap/new`, and one rename puts a note beside it. From then on our readers,
in Rust and Python, read there. The index is then replaced by one that leads there, which turns `transformers`. Only then
does each file get its own name, as a hard link or else a copy, and the note goes last. The next export finishes whatever
was left. Any error in making links now leads this way, since file systems refuse them in many words.

**Test.** `without_links_a_swap_that_is_cut_off_leaves_the_old_export_or_the_new` stops after every step, for one file of
weights and for several. Its first form wanted all the files under their own names to change at once, which no rename can
do. It now wants that of the files as our readers find them, and that the files which `transformers` would open are all old or
all new.

**On real processes,** with links refused, an export was killed at each rename and removal in turn. Before, 17 of 29 folders didn't load. Now all 35
load as the old model or the new, in `generate`, `load_export` and `transformers`, and so do all 39 without hard links and with several files.
For a few steps `transformers` still has the old one when ours have the new. Nothing was run on Windows itself.

**What no rule can mend.** If the config or the tokenizer differs too, no one rename changes all that `transformers` reads.
`config.json` is then missing during the swap, so that it refuses. `versions.json` is always missing for that time.
`known_bug_without_links_transformers_finds_a_model_all_through_a_swap_to_another_config` shows it.

**Cost.** Without hard links, as on FAT, an export that replaces another is written twice.

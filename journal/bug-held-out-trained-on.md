# Held-out text was trained on

**How it showed.** With `--data wiki --held-out wiki/wiki.valid.raw`, and after `add-data` of the source that the run
began with, nearly every held-out line was in the training chunks.

**Cause.** Nothing compared the sources with the held-out text.

**Fix.** Its files are left out of the sources. Its blocks of 128 bytes are looked for in every chunk by a rolling hash,
and each passage that they share is cut out. Refusing such a source would have refused most crawls, which repeat
themselves. A block that the held-out text itself repeats is not looked for.

**Test.** `held_out_text_is_left_out_of_every_source_that_repeats_it`. Both reproductions failed before and pass now.

**Left.** A passage of under 256 bytes, or one that a chunk's edge cuts that short, can stay. A source's own end is not
looked for in that source or those before it, since it is known only afterwards.

**Cost.** One more pass over each chunk, which was not timed. `add-data` needs the held-out text.

**Tried against it.** Both cases that are left were confirmed, and have `known_bug_` tests in `dataset/tests/reading.rs`.

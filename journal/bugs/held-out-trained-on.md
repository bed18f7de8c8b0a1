# Held-out text was trained on

**How it showed.** With `--data wiki --held-out wiki/wiki.valid.raw`, and after `add-data` of the source that the run
began with, nearly every held-out line was in the training chunks.

**Cause.** Nothing compared the sources with the held-out text.

**Fix.** Its files are left out of the sources. Its blocks of 128 bytes are looked for in every chunk by a rolling hash,
and each passage that they share is cut out. Refusing such a source would have refused most crawls, which repeat
themselves. A block that the held-out text itself repeats is not looked for.

**Test.** `held_out_text_is_left_out_of_every_source_that_repeats_it`. Both reproductions failed before and pass now.

**Cost.** One more pass over each chunk, which was not timed. `add-data` needs the held-out text.

**Tried against it.** A passage of under 256 bytes stayed, and so did a source's own end wherever it came earlier.

**The second fix.** Blocks are now 49 bytes and begin every 16, so every shared passage of 64 bytes is found. That is about a
dozen words; shorter ones come twice by chance, and are no leak. All sources are read once for their ends before any is
stored. The tests are `a_short_passage_of_the_held_out_text_is_left_out_too`,
`a_sources_held_out_end_is_left_out_of_the_rest_of_that_source`, which both failed before, and `..._out_of_an_earlier_source`.

Without `--held-out`, `init` now reads its files twice. A source that is one text about fifty times over is nearly all
held-out text, and is refused as too short.

**Tried against that.** A document that was twice in the held-out end, as in any corpus with copies, was not looked for at all, so its third
copy was trained on. What the held-out text has up to four times is now cut out from 256 bytes on.
`a_document_that_is_twice_in_the_held_out_end_is_not_trained_on` failed before. What it has more often is as common in any other
sample of the source, so training on it flatters no score (`a_line_that_the_held_out_end_has_again_and_again_is_still_trained_on`).
The cost is that one text of some length is refused up to about 200 times over, where 120 passed. No test, guide or script has such a text.

# A run from a model of bytes lost its end of text

**Found by** the tester of Python and of exports in other programs, at the start of the round.

**How it showed.** After `init --from` with no text and no contributors, exports had no tokenizer and no `eos_token_id`.

**Cause.** Both travel with the corpus, which was made only for contributors or a tokenizer of words.

**Fix.** It is made for an end of text too.

**Test.** `a_run_without_text_or_contributors_carries_a_model_of_bytes_end_of_text_on`.

**Cost.** Such a run's members keep one small manifest.

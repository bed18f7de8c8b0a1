# A GGUF put a space after each added word

Found by the second tester of Python, exports and data, at the start of the round. llama.cpp read `COVID-19` as `COVID
-19`.

**Cause.** Its SentencePiece begins anew after an added token, with the space that begins a text.

**Fix.** Such a tokenizer is refused, as others are that llama.cpp can't follow.

**Test.** `test_what_llama_cpp_would_get_wrong_is_refused`.

**Cost.** Those runs have no GGUF.

# The added end of text took a word's id

Found by the second tester of Python, exports and data, at the start of the round. It took a pruned tokenizer, whose ids
have gaps.

**Cause.** Its id was the count of tokens.

**Fix.** It follows the highest id, and where there are gaps it goes into the model's vocabulary too, or the library
would number it again.

**Test.** `an_added_end_of_text_takes_no_words_id`.

**Cost.** None known.

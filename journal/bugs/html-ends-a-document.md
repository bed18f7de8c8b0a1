# HTML's `</s>` ended a document

Found by a trial of other projects' users' reports. 2,000 rows had 4,000 ends.

**Cause.** The tokenizer takes a special token's name for that token wherever it stands.

**Fix.** A pair of `<s>` and `</s>` among other text on a line is cut within its tags, so that they are encoded as
letters. A pair around whole lines, a turn of a Llama 2 chat and an end without a start stay tokens.

**Test.** `an_html_tag_is_not_the_end_of_text`, `tags_keep_their_letters_and_markers_stay_tokens`.

**Cost.** It is a guess from the text. A struck line that stands alone, or a pair that a chunk's edge divides, is still
taken for tokens.

**The option that lost.** The library can take all special names for text, but chat markers must stay tokens.

# A long text got an extra token every 32 KiB

Found by a trial of other projects' users' reports. The tokenizer put a space before each text, as Llama 2's does.

**Cause.** Each segment was encoded as if it began a document.

**Fix.** The rest of a document is encoded after a letter whose tokens are then dropped. That needs no knowledge of how
the tokenizer adds its space.

**Test.** `a_long_text_gets_no_extra_tokens`, `a_text_of_several_chunks_gets_no_extra_tokens_with_spaces_or_without`.

**Cost.** None known. Text with no space for 16 KiB may still be cut within what would be one token.

# A sentence was taken for the header of a TSV

Found by the second tester of clients. It had ", text," in it, and other columns were trained on.

**Cause.** The comma was tried on thirty rows before the tab was tried on the first.

**Fix.** The earliest header wins, whatever its separator.

**Test.** `a_sentence_that_lists_the_columns_name_is_no_header`.

**Cost.** None known.

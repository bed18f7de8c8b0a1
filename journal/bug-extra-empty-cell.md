# An unquoted comma cut every text short

Found by the second tester of Python, exports and data, at the start of the round. The table's last column was empty.

**Cause.** Cells beyond the header's were allowed if they were empty, though the text had spilt into the next column.

**Fix.** They are allowed only if all after the text are empty.

**Test.** `an_unquoted_separator_cuts_no_text_short`.

**Cost.** The tester of this fix found that rows that end in a needless separator look the same, and are refused unless the
text is their last column.

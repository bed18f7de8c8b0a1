# An unquoted comma cut every text short

Found by the second tester of Python, exports and data, at the start of the round. The table's last column was empty.

**Cause.** Cells beyond the header's were allowed if they were empty, though the text had spilt into the next column.

**Fix.** They are allowed only if all after the text are empty.

**Test.** `an_unquoted_separator_cuts_no_text_short`.

**It refused too much.** The tester of this fix found that rows that end in a needless separator were refused. They are
read again, unless the next cell begins with a space, as prose does, or a whole row of the table has an empty last cell.
The test is `a_needless_separator_at_a_rows_end_changes_nothing`.

**Cost.** If every text has one unquoted separator with no space after it, and the last column is empty, the two look
the same, and the texts are cut.

# One bad line of JSONL hid half of the rows

Found by the third tester of clients. An array of 1,000 rows had been appended on one line. `init` skipped it as "1 bad row".

**Cause.** Lines were counted, and not rows.

**Fix.** A bad line counts once for each object or string that it has, side by side or in an array. So the file's allowance applies.
The tester of this fix found that counting the column's key went wrong where it is nested.

**Test.** `a_bad_line_counts_for_all_the_rows_that_it_hides`, and `sound_files_that_resemble_broken_ones_are_read`.

**Cost.** Rows after a fault of syntax in that line are not counted.

# One bad line of JSONL hid half of the rows

Found by the third tester of clients. An array of 1,000 rows had been appended on one line. `init` skipped it as "1 bad row".

**Cause.** Lines were counted, and not rows.

**Fix.** A line that can't be parsed counts once for each element, or for each time that it has the column's key. So the file's allowance applies.

**Test.** `a_bad_line_counts_for_all_the_rows_that_it_hides`.

**Cost.** A bad row that has the key in nested objects counts several times.

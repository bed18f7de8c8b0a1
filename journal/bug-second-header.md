# After a second header, the wrong column was trained on

Found by a trial of other projects' users' reports, at the start of the round. Two tables were joined, with their
columns in another order.

**Cause.** Only an exact repeat of the header was known.

**Fix.** A row with the column's name and another of the header's is the header from there on, also after a byte order
mark.

**Test.** `a_second_header_says_where_the_column_is_from_there_on`.

**Cost.** None known.

The tester of this fix found that a row of data with two of the names passed for a header, so it must have all of them.

**Other columns.** The second tester of clients found that a later header was known only if it had all the first one's
names. Now two are enough if its width differs: `a_second_header_may_have_other_columns`.

**What is left.** One of the same width still looks like a row. We tried going by most of its names, or by a word where the
table had only numbers. That took `text,NA,ok` for a header, and was undone. The tests are
`a_row_that_has_some_of_the_headers_names_is_data` and `known_bug_a_second_header_of_the_same_width_may_have_other_names`.

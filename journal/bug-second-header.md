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
names. Now it also is if it has the column and most of its names are known, or two are and its width differs, or it has
a word where the table had only numbers. A row of known names without the column is an error. The test is
`a_second_header_may_have_other_columns`. In a table with no numbers, a header that shares only the column's name still
looks like a row.

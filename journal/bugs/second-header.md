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

**Other names.** One of the same width still looked like a row. We tried going by most of its names, or by a word where the
table had only numbers. That took `text,NA,ok` for a header, and was undone (`a_row_that_has_some_of_the_headers_names_is_data`).

One row is too little to go by, so the reader now looks at the next as well. A row of short names that doesn't fit
[the columns' kinds](a-row-broken-in-two.md) is a header if the row below has its text where the new names say, or has lost it from the old
place. If such a header lacks the column, that is an error. The tests are `a_second_header_with_other_names_gives_its_own_text_or_an_error`
and `an_odd_row_of_short_cells_is_no_header`.

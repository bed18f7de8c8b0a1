# A table's wide title was refused, and its footer trained on

Found by testers, and a reading of the project's records. The footer mattered where the text was the first column.

**Cause.** Both were judged by their own cells alone.

**Fix.** A title may be as wide as its table if a blank line sets it apart. Up to five short rows that end a table of
whole ones are bad rows, so they are left out and shown.

**Test.** `a_title_as_wide_as_its_table_is_skipped`, `a_wide_title_is_told_from_a_header_by_the_gap_below_it`,
`a_footer_below_a_table_whose_first_column_is_the_text_is_no_document`, `a_footer_is_left_out_and_trimmed_rows_are_not`.

**Cost.** If only a table's last rows have had empty cells trimmed, they are taken for a footer. A wide title with no
gap is still refused, since it looks like a header above a row that holds the column's name.

# Two stray quotes swallowed the rows between them

Found by a trial of other projects' users' reports, at the start of the round. In a TSV, 401 rows became one document,
with their authors' addresses.

**Cause.** A cell that began and ended with a quote was taken as quoted, whatever lay between.

**Fix.** A row of several lines, nine tenths of which have the header's width, is refused as ambiguous. That takes two
lines with tabs, and twenty with a separator that prose has too.

**Test.** `two_stray_quotes_swallow_no_rows`.

**It refused too much,** such as quoted verse. A cell is now taken as quoted if its lines lack the numbers that the
table's rows have, or if the writer doubles quotes elsewhere. The test is
`a_quoted_cell_whose_lines_resemble_rows_is_read_if_the_table_shows_that_they_are_none`.

**Cost.** Without either sign, a quoted cell that holds a table of the same width is refused. In CSV, under twenty such
lines are still one cell, as the format says.

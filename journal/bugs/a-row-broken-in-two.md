# A row that was broken in two gave another column

Found by the third tester of clients. pandas leaves a lone CR in a text unquoted. The row's second half then counted as a row with its last
cells left out, so the authors' addresses were trained on, and nothing was said.

**Cause.** Any short row that reached the column was data.

**Fix.** A short row is bad if it follows a lone CR in a file whose rows end with LF. So is one that follows another short row, and has
words for an id or a number for its text. The tester of this fix found that words in any column of numbers were too little, since `N/A` is one: `sound_files_that_resemble_broken_ones_are_read`.

**Test.** `a_row_that_a_line_break_has_cut_in_two_gives_no_other_column`.

**What that left.** With an unquoted LF and no column of numbers, the halves have as many cells as two trimmed rows. We filed that as a limit.
A later trial had 1,000 such rows of 3,000 beside a column of e-mail addresses, and all 1,000 addresses went into the corpus with no word.

**The second fix.** The count of cells can't tell the two apart, but their contents can. `columns.rs` counts six kinds of value in each column:
number, e-mail address, code, word, phrase and prose. A short row below another is bad if its cells are 100 times likelier in the last columns than
in the first. Each short row that passes raises that bar, since it shows a writer that trims.

**Considered, and not built.** Refusing every run of short rows whose cells add up to one row. A sound table of three columns in which two rows of
three are trimmed has just that pattern, and is now in a test.

**Tests.** `tests/slipped_cells.rs` has 84 broken tables and 36 sound ones with trimmed rows.

**Cost.** The first half is still read, as a document. A break in a text that is the first column leaves a short row and a whole one, and so two
documents. If all the columns are prose, the second half is still misread, though then it is prose too.

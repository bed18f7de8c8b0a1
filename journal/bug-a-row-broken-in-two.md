# A row that was broken in two gave another column

Found by the third tester of clients. pandas leaves a lone CR in a text unquoted. The row's second half then counted as a row with its last
cells left out, so the authors' addresses were trained on, and nothing was said.

**Cause.** Any short row that reached the column was data.

**Fix.** A short row is bad if it follows a lone CR in a file whose rows end with LF. So is one that follows another short row, and has
words for an id or a number for its text. The tester of this fix found that words in any column of numbers were too little, since `N/A` is one: `sound_files_that_resemble_broken_ones_are_read`.

**Test.** `a_row_that_a_line_break_has_cut_in_two_gives_no_other_column`.

**Cost.** The first half is still read, as a document. With an unquoted LF and no column of numbers, the halves are the very bytes of
two rows that were trimmed, and are read so.

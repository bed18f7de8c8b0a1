# A CSV that was cut off was accepted

Found by the third tester of clients. Half of a download ended in the middle of a row, and `init` said nothing.

**Cause.** A short last row with an id counted as one whose empty cells were left out.

**Fix.** It is an error if it ends in its text, with no line break or quote, and all rows above it are whole.
The tester of this fix found that a footer with a total must not count: `sound_files_that_resemble_broken_ones_are_read`.

**Test.** `a_table_that_ends_in_the_middle_of_a_row_is_refused`.

**Cost.** A sound file whose only short row is its last needs a final line break. A cut in the last cell, without quotes, leaves a sound table.
With no column of numbers the row looks like a footer, and is shown as a bad row. Below trimmed rows it looks like another.

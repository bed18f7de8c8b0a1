# A CSV that was cut off was accepted

Found by the third tester of clients. Half of a download ended in the middle of a row, and `init` said nothing.

**Cause.** A short last row with an id counted as one whose empty cells were left out.

**Fix.** It is an error if it has no line break, and all rows above it are whole.

**Test.** `a_table_that_ends_in_the_middle_of_a_row_is_refused`.

**Cost.** A sound file whose only short row is its last needs a final line break. A cut in the last cell, without quotes, leaves a sound table.

# A table named `.txt` was trained on as prose, though its column was named

Found by a trial of other projects' users' reports, at the start of the round. It took a capital in the header, or a
title above it.

**Cause.** `begins_as_table` was a second, stricter finder of headers, and `#COLUMN` changed nothing.

**Fix.** It uses `Header::find`. A file that is given with a column is a table, unless it lies beside files that are
named as tables. The first attempt took "Title, text, and more" for a header, so names that begin with a space are
prose.

**Test.** `a_table_named_txt_is_read_as_one_named_tsv`.

**Cost.** `prose.txt#text` is an error, where the column was ignored.

The tester of this fix found Markdown read as a table, so a title must be padded to the table's width, and no rule may
follow the header.

# Some tables named `.txt` were read as prose

Found by the third tester of clients. Ids and addresses were trained on, if the first row had over 64 KB, a title stood above the header, or
rows lacked their empty last cells. The same bytes were read rightly as `.tsv`.

**Cause.** The test for a table was stricter than the reader of one.

**Fix.** It allows those three, as the reader does.

**Test.** `a_table_named_txt_may_have_long_rows_a_title_or_trimmed_rows`.

**Cost.** A page that has a heading, a blank line and then mostly a table with a `text` column is read as that table.

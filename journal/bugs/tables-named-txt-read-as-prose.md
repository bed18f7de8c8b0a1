# Some tables named `.txt` were read as prose

Found by the third tester of clients. Ids and addresses were trained on, if the first row had over 64 KB, a title stood above the header, or
rows lacked their empty last cells. The same bytes were read rightly as `.tsv`.

**Cause.** The test for a table was stricter than the reader of one.

**Fix.** It allows those three, as the reader does.

**Test.** `a_table_named_txt_may_have_long_rows_a_title_or_trimmed_rows`.

**Cost.** The tester of this fix found that a page with a sample of CSV then passed for a table. So only a table of tabs may have a narrow title
or trimmed rows: `sound_files_that_resemble_broken_ones_are_read`.

# A download that ended in zeros was accepted

Found by a trial of other projects' users' reports, at the start of the round. Arrow and JSONL lost half of their rows,
and CSV trained on the zeros.

**Cause.** Zeros are the mark that ends an Arrow stream. In JSONL they made one long bad row, and in CSV a cell.

**Fix.** Sixteen NULs together are damage in any textual file, and 512 in Arrow's cells. An Arrow stream must end where
its file does.

**Test.** `a_download_with_zeros_where_it_is_unfinished_is_refused`, with holes in twelve places of each kind of file.

**Cost.** A sound file with so many NULs together is refused too.

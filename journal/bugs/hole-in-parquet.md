# Parquet with a stretch of zeros lost rows

Found by the second tester of clients. A file that was not packed gave 8,554 of 12,000 rows, with no warning.

**Cause.** Zeros read as empty cells, which used up the count of their page.

**Fix.** In such a column, each page's cells must fill it, and have no run of 512 zeros.

**Test.** `a_hole_in_parquet_that_is_not_packed_is_refused`.

**Cost.** Those pages are read twice.

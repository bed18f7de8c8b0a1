# Spark's unfinished tasks were read

Found by a trial of other projects' users' reports, at the start of the round. A table of 2,000 rows gave 4,000
documents.

**Cause.** `_temporary` was walked as any folder is.

**Fix.** It is left out. Leaving out every name that begins with `_`, as pyarrow does, would drop a blog's `_posts` and
Python's `__init__.py`. A Delta table is refused by name, since its files hold deleted rows.

**Test.** `sparks_unfinished_tasks_are_left_out_and_a_delta_table_is_refused`.

**Cost.** None known.

# Shards whose writer was cut off were accepted

Found by the second tester of Python, exports and data, at the start of the round. They were an Arrow stream that ended
between two batches, and packed files of no bytes.

**Cause.** The stream's last mark was not required, and packing was known only by the first bytes.

**Fix.** Both are damage.

**Test.** `a_file_whose_writer_was_cut_off_is_refused`.

**Cost.** A stream that was never closed is refused even if it has all its rows.

The tester of this fix found that streams in Arrow's form from before 0.15, whose last mark is shorter, were refused
too. That mark is now known by the file's length: `an_arrow_stream_from_before_0_15_is_read_if_it_was_closed`.

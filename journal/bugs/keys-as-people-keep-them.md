# A linked key was replaced by a copy, and one with a byte order mark was called damaged

**Found by** a second tester of the operator's tools, at the start of the round.

**How it showed.** `invite` put a plain file in the place of a link to a stick. Keys and `invite.txt` that Windows had saved as
UTF-16 couldn't be read.

**Cause.** A file was replaced by renaming over its path, and was read only as bare UTF-8.

**Fix.** It is written where the link leads, and a byte order mark is heeded.

**Test.** `a_link_is_written_through` and `a_byte_order_mark_is_no_damage`.

**Cost.** None.

`an_invite_file_that_was_saved_as_utf16_is_read` was written after the fix, and not seen to fail without it.

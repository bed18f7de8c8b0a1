# No GGUF export worked without symbolic links

Found by the second tester of Python, exports and data and the second tester of the operator's tools, at the start of
the round. The second attempt blocked every later export into that folder.

**Cause.** The swap without links assumed a config and an index.

**Fix.** It needs neither for a GGUF, so a folder that was blocked settles too.

**Test.** `without_links_a_gguf_comes_in_alone`.

**Cost.** None known.

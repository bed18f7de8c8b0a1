# An export's held-out text lost its documents when it was used again

Found by the second tester of Python, exports and data, at the start of the round. Short rows were then all trained on.

**Cause.** The byte that ends a document is turned into a space in plain text.

**Fix.** It is kept in held-out text.

**Test.** `an_exports_held_out_text_keeps_its_documents`.

**Cost.** None known.

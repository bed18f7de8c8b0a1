# An export of a run without text deleted `held-out.txt`

**Found by** a second tester of the clients, at the start of the round.

**How it showed.** `eval` no longer worked in that folder.

**Cause.** An empty attachment meant that its file was to be removed.

**Fix.** The folder's file stays if the run has none.

**Test.** The end of `a_run_without_text_carries_an_exports_contributors_and_tokenizer_on`.

**Cost.** None.

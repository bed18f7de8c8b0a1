# Test splits were trained on in three layouts

Found by the second tester of Python, exports and data and a reading of the documents, at the start of the round. They
were `wiki-test.jsonl` beside `wiki.jsonl`, a test file under `training_data/`, and the Hub's cache, whose blobs were
read beside their links.

**Cause.** A file was a test split only if no folder above said otherwise, and another was named for training.

**Fix.** A table that is named as a neighbour but for a test word is left out, and so is all of the Hub's cache but its
snapshots.

**Test.** `a_test_split_beside_its_training_split_is_not_trained_on`.

**Cost.** None known.

The tester of this fix found that any tree with `blobs/` and `snapshots/` lost its other folders, so only a cache's
`blobs` and `refs` are left out.

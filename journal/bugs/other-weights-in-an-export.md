# A user's other weights in an export's folder were deleted, or loaded

Found by the second tester of Python, exports and data, at the start of the round. `export` deleted
`model-1000.safetensors`, and `load_export` mixed in `model-old.safetensors`.

**Cause.** Both went by a loose pattern of names.

**Fix.** Only the exact names that an export or `save_pretrained` gives are ours, and `load_export` goes by the index.

**Test.** `test_other_weights_in_an_exports_folder_are_neither_read_nor_deleted`.

**Cost.** None known.

# One export's settings were used with another's weights

Found by a tester of Python, exports and data. Another run replaced a `nemotron_h` just after `transformers` had read
its config.

**Cause.** The stock class runs none of our code, and reads the two at different moments.

**Fix.** An export refuses to replace one with other settings, unless some tensor has another shape, which
`transformers` refuses itself. The same rule already held for the tokenizer.

**Test.** `test_one_exports_config_is_not_used_with_anothers_weights`.

**Cost.** Such a model needs another folder.

**The attempt that failed.** `transformers_weights` in the config can name an index of its own. But
`from_pretrained(checkpoint, config=...)` with the export's config then fails, since the checkpoint has no such file.

# A LoRA in an export's folder was ignored, and lost its base

**Found by** the fourth tester of clients.

**How it showed.** `transformers` ran the tuned model, and `generate` the untuned one. The next `export` replaced the weights under the adapter.

**Cause.** Nothing looked for an adapter.

**Fix.** Readers and the writer of safetensors refuse a folder with `adapter_config.json`, and say why.

**Test.** `an_export_with_an_adapter_is_neither_replaced_nor_read_without_it`.

**Cost.** To score the base, move the adapter away.

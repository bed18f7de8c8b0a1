# A GGUF dropped a text's last space

Found by a tester of exports. With flan-t5's tokenizer, llama.cpp left out the token that the run gives the end of "The ".

**Cause.** That tokenizer joins spaces and keeps a last one. It was exported with `remove_extra_whitespaces`, which does both
the joining and the dropping. Without it, every doubled space would differ.

**Fix.** Such a tokenizer is refused, as are others that llama.cpp would get wrong. Those that split at spaces, as t5-small's does, are exported as before.

**Test.** `test_what_llama_cpp_would_get_wrong_is_refused`.

**Cost.** Such a run has no GGUF. Its safetensors export is unchanged.

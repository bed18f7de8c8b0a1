# llama.cpp differs from three tokenizers in their corners

**Found by** the fourth tester of clients.

**How it showed.** With a Unigram that has only `Metaspace`, a text's leading space is doubled. A byte-level BPE that lacks some bytes
drops them, where the run had `[UNK]`. A special token with `lstrip`, such as RoBERTa's `<mask>`, keeps the space before it.

**Cause.** A GGUF file has no key for any of these.

**Not fixed, and not tried.** Refusing those tokenizers would take GGUF from runs whose ordinary text is tokenized rightly.

**Test.** `test_known_bug_llama_cpp_follows_a_tokenizer_in_its_corners`.

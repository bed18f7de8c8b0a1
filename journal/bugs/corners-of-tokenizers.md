# llama.cpp differs from three tokenizers in their corners

**Found by** the fourth tester of clients.

**How it showed.** With a Unigram that has only `Metaspace`, a text's leading space is doubled. A byte-level BPE that lacks some bytes
drops them, where the run had `[UNK]`. A special token with `lstrip`, such as RoBERTa's `<mask>`, keeps the space before it.

**Cause.** A GGUF file has no key for any of these.

**Fixed for `<mask>`.** llama.cpp gives that token `lstrip` under a few names of tokenizers, and one of those, `jina-v2-de`, cuts words as GPT-2 does. So an export of such a tokenizer now has that name
(`test_llama_cpp_drops_the_spaces_before_robertas_mask`, which failed before). No name does so for any other token, and the known bug's test now uses another.

**Not fixed.** By reading, Unigram's one switch either doubles a leading space or gives none to a text that lacks it, and several bytes can't share `[UNK]`'s number. Refusing those tokenizers would take GGUF from runs whose ordinary text is tokenized rightly.

**Test.** `test_known_bug_llama_cpp_follows_a_tokenizer_in_its_corners`.

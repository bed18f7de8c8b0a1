# llama.cpp cuts Hindi, Thai and Tamil otherwise

Found by the tester of Python and of exports in other programs. With GPT-4o's or Tekken's way to cut words, 9 tokens
became 36. **It is partly open.**

**Cause.** llama.cpp's expressions for those two lack `\p{M}`. A GGUF can only name one of its fixed expressions.

**Fix.** If over one letter in twenty of the held-out text or the vocabulary is a mark, the file names `tiny_aya` or
`youtu`, which have the original expression.

**Test.** `test_llama_cpp_keeps_marks_in_the_words_of_a_run_on_hindi`.

**Cost.** Each of those also cuts elsewhere, and older builds lack them.

**Testing at export** was weighed, and not built. It needs llama.cpp's own expressions, which change between its builds, and could only warn: no name is right for both kinds of text.
The build that conda-forge offers is still b9222, and [upstream knows of the mismatch](https://github.com/ggml-org/llama.cpp/pull/28054) and had not decided to mend it.

**What is left.** We tried 43 names in b9222 for each way. Seven cut Hindi rightly, and none of those also cut code and
numbers rightly. So a run on English keeps the usual name, and errs on Hindi:
`test_known_bug_llama_cpp_cuts_hindi_as_gpt_4o_does`.

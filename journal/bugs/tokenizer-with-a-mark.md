# A tokenizer with a byte order mark was refused

Found by the second tester of Python, exports and data, at the start of the round. The message called it no tokenizer.

**Cause.** It was not decoded as data is.

**Fix.** It is.

**Test.** `a_tokenizer_may_have_a_byte_order_mark`.

**Cost.** None known.

# `testData.jsonl` was trained on

**Found by** the fourth tester of clients.

**How it showed.** It lay beside `trainData.jsonl`.

**Cause.** A name's words ended only where its letters did.

**Fix.** A capital after a small letter begins a word too.

**Test.** `no_test_split_is_trained_on`.

**Cost.** `unitTest.jsonl` is now taken as `unit_test.jsonl` is. `testset` is still one word, and no split's.

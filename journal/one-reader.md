# One reader for all data

**Decision.** `dataset` reads every command's data. CSV and TSV are tables. What can't be read rightly is refused by name,
and no encoding is guessed.

## The problem

`eval` and the lab had a reader of their own, which knew only text. On 200 documents of JSONL `eval --held-out` scored
42,880 bytes of keys and escapes at 3.669 bits a byte, where the 37,213 bytes of text score 3.197. And `init` took for
prose whatever was under a tenth unprintable: CSV with its URLs, a tar with its NULs, Windows-1252 with U+FFFD.

## A lone document has no end

`init` ends each document with a token, and the old reader added none. Adding it would have moved the last 2% of the
benchmark corpus by a byte, and every figure with it. Never adding the last one would have made `eval --held-out x.jsonl`
differ from `init --held-out x.jsonl`. So it is dropped only when there is one document. `gcide.dict.dz` gives the
same 799,046 held-out bytes and the same score to the last digit. A folder of text files now has ends between them in
the lab, as it had in a real run.

## Stray bytes

GCIDE has three bytes that are not UTF-8 in 39,952,321, so strict decoding would refuse it. They are themselves bytes of an
older encoding, and only their rate tells such a file from one that is in Windows-1252. The limit is one in 100,000 of
what has been read so far, which is a guess between GCIDE's one in 13 million and the one in 50 of the file that showed the
fault. Falling back to Windows-1252 was rejected: Cyrillic or Chinese would silently become nonsense. A byte order mark
is no guess, so UTF-16 with one is read, which is how spreadsheets save "Unicode text".

**A wrong turn.** At first any NUL in the first 64 kB refused a file. Variants of a sample showed that this blamed row 1
for a NUL in row 25, and refused a table for one in a cell. NULs now count as stray bytes.

## CSV

The separator is the one under which the column's name is a cell of the header, so nothing is counted or sniffed. Rows
above the header must be narrower than it; otherwise `kind,body` over `text,owl` would be read from its second row. A
table of one column has no separator, since spreadsheets that write semicolons don't quote commas.

The parser accepts any input: an open quote swallows the following rows, and `"Hush," he said` loses its quotes. So we
use it one cell at a time, and compare each with the bytes that it came from. In TSV such a cell is taken as written.

Of 175 variants of four samples (CSV, TSV, JSONL, text), those that changed the separator, quoting, titles, header or
byte order mark gave the same documents. The text itself is never changed: its line ends, spaces and Unicode form are
what the model learns. One is misread: in a TSV whose first column is the text, a Markdown fence below the table becomes a document.

## Splits

We knew fewer names than Hugging Face (`training`, `testing`, `evaluation`), only in lower case, and only if a training
split was named too. Adding `training` to the old rule, that any training word wins, would have trained on
`training-set/test.jsonl`, as that rule already did on `train_test_split/test.csv`. So the last such word counts.
`corpus.jsonl` beside `test.jsonl` now loses the latter, and so does `dev-docs.jsonl`, wrongly. We took that trade
because `init` lists what it leaves out, while training on a test set shows nowhere.

## The end of a document

The first known name in the vocabulary won, special or not. Gemma has `</s>` as an HTML tag, and RoBERTa has
`<|endoftext|>` as an unused word. Now only special tokens count. Of six real tokenizers (GPT-2, SmolLM2, BERT, T5, XLM-R,
RoBERTa), only RoBERTa's end changed, to `</s>`.

A running model has learned the old token, so its corpus must keep it. Version 3 of the manifest records the token, and
version 1 means the old rule. We thought of reading it from the last held-out token, with no new format, but an export must
work when the held-out text is lost. Reading `tokenizer_config.json` was rejected too: a chat model's names the end of a
turn. A run that each earlier release had founded went on with its own token through `add-data`, `export` and `init --from`.

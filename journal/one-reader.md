# One reader for all data

**Decision.** `dataset` reads every command's data. CSV and TSV are tables. What can't be read rightly is refused by name,
and no encoding is guessed.

## The problem

`eval` and the lab had a reader of their own, which knew only text. On 200 documents of JSONL `eval --held-out` scored
42,880 bytes of keys and escapes at 3.669 bits a byte, where the 37,213 bytes of text score 3.197. And `init` took for
prose whatever was under a tenth unprintable: CSV with its URLs, a tar with its NULs, Windows-1252 with U+FFFD.

## Text files are scored byte for byte

`init` ends each document with a token, and the old reader added none. Adding it would have moved the last 2% of the
benchmark corpus by a byte, and every figure with it. So `eval` and the lab end a table's rows, as `init` does, and take text
files as they are. `gcide.dict.dz` gives the same 799,046 held-out bytes and the same score to the last digit.

**A wrong turn.** At first only a lone document lost its end. A folder of text then scored otherwise than before. Worse,
the reader turns byte 3 into a space, so `eval --held-out model/held-out.txt` lost the ends that were in that file, and gave 3.303 bits a byte for 3.329.

## Stray bytes

GCIDE has three bytes that are not UTF-8 in 39,952,321, so strict decoding would refuse it. They are themselves bytes of an
older encoding, and only their rate tells such a file from one that is in Windows-1252. The limit is one in 100,000 of
the file, which is a guess between GCIDE's one in 13 million and the one in 50 of the file that showed the
fault. Falling back to Windows-1252 was rejected: Cyrillic or Chinese would silently become nonsense. A byte order mark
is no guess, so UTF-16 with one is read, which is how spreadsheets save "Unicode text".

The limit was first of what had been read so far, which refused 900 kB for three bytes in its first line. It also refused a short file that
`head -c` had cut inside a letter, and told the owner of Russian UTF-8 with one bad byte to convert it from Windows-1252. So a
last cut letter is free, and each 100 sound letters beyond ASCII allow a stray. Latin-1 and GBK are still refused.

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
`training-set/test.jsonl`, as that rule already did on `train_test_split/test.csv`.

Our first rule was that the last such word counts, with or without a training split, since `init` lists what it leaves
out and training on a test set shows nowhere. A second reader compared it with 1.0.0-rc.2, and it lost sound data:

| folder | first rule | now |
| --- | --- | --- |
| `corpus.jsonl`, `dev-docs.jsonl` | half left out | all read |
| `train/a.jsonl`, `train/dev-docs.jsonl` | half left out | all read |
| A git checkout with `.gitattributes` and `test/` | `test/` left out | all read |
| `train.py` and a large `test/` | `test/` left out | all read |
| A source tree with a small CSV | refused | the CSV is left out |
| A large CSV and a book | the book left out | all read |
| `--held-out` of `news.jsonl`, `test.jsonl` | the test split left out, with no word | all read |

So a name that is wholly a split's outranks a word in a longer name, and only it counts if there is no training split.
`wiki-test.jsonl` beside `wiki.jsonl` is therefore trained on, as it always was: nothing tells it from `unit-test.jsonl`.
Held-out text has its own rule, since it had taken the *training* split of a dataset's folder.

## The end of a document

The first known name in the vocabulary won, special or not. Gemma has `</s>` as an HTML tag, and RoBERTa has
`<|endoftext|>` as an unused word. Now only special tokens count. Of six real tokenizers (GPT-2, SmolLM2, BERT, T5, XLM-R,
RoBERTa), only RoBERTa's end changed, to `</s>`.

A running model has learned the old token, so its corpus must keep it. Version 3 of the manifest records the token, and
version 1 means the old rule. We thought of reading it from the last held-out token, with no new format, but an export must
work when the held-out text is lost. Reading `tokenizer_config.json` was rejected too: a chat model's names the end of a
turn. A run that each earlier release had founded went on with its own token through `add-data`, `export` and `init --from`.

## A run without text

`init --from` with no `--data` had no corpus, and so its exports lost the earlier contributors, and the tokenizer too. It now
has a corpus of just those two, as `[attachments]` in the run file. The run file itself has only 16 kB, and a list in the
organiser's folder would not reach a volunteer's export. The cost is that such nodes set a quarter of their disk limit
aside, as any with a corpus do.

# Datasets as they are published

**Decision.** A path may be a glob and may end in `#COLUMN`. JSON arrays, xz, zstd with a long window and all of Arrow's
string layouts are read. A file may have 1% of bad rows, which are skipped and shown.

## The problem

1.0.0-rc.2 refused each of ten sound or nearly sound samples, and called two of them damaged. FineWeb (`text`) and The
Stack (`content`) could not share an `init`. One row without `text` at line 14,001 removed all the work.

## Columns and globs

Both are resolved where files are listed, so `--held-out`, `eval`, the lab and the simulator have them with no flag of
their own. A repeated `--column` was rejected: it would depend on the order of flags, and has no place for held-out text.
A glob is a folder of its matches, so `data/*.parquet` leaves out the test split as `data/` does. The library's `**`
alone matches only folders, which would have dropped the top folder's files without a word.

## Bad rows

A row is skipped only if its end is known. An open quote, broken syntax in an array and a last line that is cut off may
each hide any number of rows, so they stay errors. The allowance is each file's, because one shard with another column
among a thousand would pass an allowance for the whole source. The cost is that one bad row in a file of under ten rows
is an error. It is judged at the file's end, so that bad rows may come first; a wrong column stops after 1,011 rows.
The numbers are guesses.

## JSON

Fields other than the text are no longer decoded, so half an emoji in a title costs nothing. Arrays go through
`serde_json`'s streaming reader, which takes a byte at a time and is three times slower than lines. A splitter of our own
might be faster and could skip a row with `NaN`, but a stray quote would make it swallow rows. It was not built.

## Times

GCIDE in rows of 2,000 letters, written by Python, pyarrow, `xz -1` and `zstd --long=31`. The development profile on a busy
machine, so these are rough. The reader is on one core (three runs), and `init` of a model of bytes on four (one run; three for JSONL).

| form | reader, 100 kB (ms) | reader, 120 MB (s) | `init`, 120 MB (s) | its memory (MB) |
| --- | --- | --- | --- | --- |
| JSONL | 1.1-5.2 | 0.68-0.74 | 2.3-2.7 | 253 |
| JSONL, 0.5% bad | 1.2-3.5 | 0.61-0.74 | | |
| a glob of ten | 2.0-2.3 | 0.58-0.92 | 2.5 | 261 |
| JSON array | 2.5-2.9 | 2.10-2.20 | 5.5 | 252 |
| xz | 3.8-8.1 | 3.45-3.70 | 7.8 | 251 |
| zstd, long window | 1.9-4.0 | 0.87-0.90 | 3.3 | 273 |
| Arrow file, LZ4 | 0.8-1.0 | 0.25-0.28 | 2.0 | 255 |
| Arrow file, zstd | 0.8-1.7 | 0.34-0.44 | | |
| `string_view` | 0.4-0.8 | 0.22-0.23 | 1.6 | 254 |
| dictionary | 0.4-0.6 | 0.35-0.47 | 2.3 | 269 |

Every single file gave the same text. Run alternately, the release build of 1.0.0-rc.2 took 2.1-2.6 s for the JSONL, and 1.9 s of
processor time against 2.2. The profiles differ, so that shows no more than that the change is small.

## Odd and damaged files

Of 165 variants of an array, JSONL and CSV, none was misread in silence, and as many passed when packed with xz or zstd.
An array with `NaN`, a last comma, a comment or a Markdown fence is refused, as is JSONL with bare carriage returns.
Of 350 cuts of seven forms all were errors, and 1,050 flipped bits crashed nothing. A flip in the text of plain JSON or
uncompressed Arrow goes unseen, since those have no checksum.

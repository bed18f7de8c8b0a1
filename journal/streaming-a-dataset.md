# Streaming a dataset

**Decision.** `init --stream` pins a list of shards in the manifest. Each shard has a number of *parts* that follows from its size alone, and
each document is in exactly one. A member picks parts evenly, reads them with `init`'s own readers, and trains on each token once.

## The problem

A trillion tokens took one person 18 hours and 2 TB, which they then had to host, though the text was on a public server all along.
The aims were an `init` of under a minute for 40,000 shards, a member that fetches at most twice what it trains on, even drawing, no repeats
after a restart, and no held-out text in training.

## Drawing evenly without an index

`init` can't open 40,000 shards in a minute, so nobody knows where their rows are. These were reasoned about, and only the last was built.

| option | fault |
| --- | --- |
| Each member reads random shards from their starts | A member of `loom` needs weeks for one shard, so the swarm would see only shards' beginnings. |
| Pick a random byte, and take its row group or its line | Large groups and long documents are picked more often, and are also longer. |
| Deal the shards out among the members | Members come and go, and have no list of each other. |
| **Pick one of `size / part_bytes` parts, and take whatever begins in it** | A part may be empty, which costs a footer or 256 KiB. |

If all parts are equally likely and each is trained on whole, then so is every token, whatever the parts' sizes. A packed shard is one part, so
that holds among mixed kinds too. For parquet, `part_bytes` is the smallest page or row group of four sampled files, and at least four times a footer.

## Pages of parquet

A part was at first one row group or more. With its defaults, `pyarrow` put 100 MB of text into one row group of 51 MB, which is days of one `loom` trainer, and larger ones were refused.
A row group of over twice a part's size is now shared out by its pages: each belongs to the part in which its first row falls. So each document is still in exactly one part.

A file's index says where its pages are. Most files have none, so we read the headers of the earlier pages, at 9 KiB and one request each. That is why a row group of over 128 pages with no index is still fetched whole.
So is one of chats, whose columns begin their pages at different rows. The dictionary is fetched only for a page that needs it.

| 100 MB of text in one row group, at 50 ms a request | a part before, MB | a part now, MB | requests for a part | `init` before, s | now, s |
| --- | --- | --- | --- | --- | --- |
| documents of 3,000 bytes | 51 | 1.7 | 26 | 3 | 3 |
| of 600 bytes | 52 | 1.1 | 52 | 3 | 7 |
| the same, with an index | 52 | 0.6 | 4 | 2 | 1 |

The parts' figures are means over the 16 that `init` reads, which it now does side by side. Its estimate of the tokens was 4 to 8% low. It had been twice too high, since one of the file's two parts was empty.
**We first counted a row group's pages by the first alone.** That page ends early when the dictionary fills, so twenty pages seemed to be over 128.

## Fetching no more than twice

Stored corpora bring four tokens into memory for each that is drawn, and read a week ahead at once. Either breaks the aim. So a streamed source has its own
supply: chunks on disk, each with a count of the tokens that were taken. That count is synced before the trainer gets them, and only a few seconds'
worth is in memory, so a power cut skips a little and repeats nothing. The node reads ahead half of what it has trained on in all its lives. A newcomer
therefore has little in reserve, which is the price of the aim.

## Trust

- The Hub lists each file's SHA-256, but a range can't be checked against that. We compare the size, and the hash that the Hub names in its redirect. So redirects
  are followed by our own loop, since the library shows only the last answer.
- A mirror's host is trusted because the organiser named it, and is asked only for files that are named by hashes. A list names any path, and what comes
  back is trained on, so it could read a page of a volunteer's router into the model. So named hosts get no exemption here, unless the invite itself is local.
- For the same reason `HF_TOKEN` goes only to the Hub that the node's owner chose.

## Formats

No existing format changed. A manifest with a stream is a new kind of file, which holds the usual manifest and the place of the list among its pieces.
The list and the node's ledger are new kinds too.

## What was measured

The server was Python's own, on loopback, with parquet from `pyarrow` that had the dictionary in row groups of 500 KB. Each is one run, on a
shared machine with twice as much load as cores, in a build that is optimised but not a release.

| `init` of | 4,000 shards | 40,000 shards | requests for those |
| --- | --- | --- | --- |
| a dataset on the Hub | 0.7 s | 2.1 s | 153 |
| a list of URLs | 2.6 s | 35.6 s | 40,056 |

A list needs a request for each URL, and [was made faster later](a-new-organisers-trial.md#mended-later). The estimate of the tokens was 4.5% low.

A node fetched one part of 351 KB at its start, and nothing more in its first 120,000 tokens. So the aim of twice is missed until a member is
halfway through its first part. On virtual time it holds from the first 100 s on, through five power cuts, and no token comes twice.

Nothing was tried against the real Hub. The test server follows its documents on paging, redirects, rate limits and gated datasets.

## What is left

- Packed shards of over 64 MiB, and such row groups as must be fetched whole, are refused, which rules out C4 and other large JSONL in gzip or zstd.
- A run has one streamed source, which `init` gives.
- A skipped shard is reported on the member that found it, and not to the organiser.
- Members don't lend streamed text, since nothing proves it. A newcomer waits while the source is away.
- Tokenizing a part takes a thread and memory that the node's lanes and budget don't reserve.

# A new organiser's trial

**Finding.** Streaming, open models, growing, the public page, early upgrades, the wheel and `leave` all worked from their guides. Chats did not:
most of the forms in which they are published were refused, and three were trained on wrongly with no warning.
**Decision.** One place turns a row into the form that templates take ([`chat/row.rs`](../crates/programs/dataset/src/chat/row.rs)), for files and for streams alike.

## How it was tried

A model that had written none of these features followed the guides, with the wheel and its command installed outside the checkout. The Hub was a server on loopback,
with paging, redirects and 50 ms for each request. Files were written by `datasets`, pandas and pyarrow, with their defaults. The tokenizer and the template were SmolLM2's.
Each time is of one run, on twelve cores that were about five times overloaded, so a quiet machine is faster.

| | small | large | |
| --- | --- | --- | --- |
| `init --stream hf://`, 4,000 and 40,000 parquet shards | 10 s | 21 s | The aim is a minute. |
| The same as a list of URLs | 16 s | 108 s | Each URL takes a request. The server was one Python process. |
| `init` of 5,000 and 50,000 chats | 2.0 s | 8.2 s | |
| `init --from`, 64 experts to 128 and to 640 | 0.7 s | 1.8 s | |
| `plan` for 4,000 | 9 ms | | |
| `leave` of a paused swarm together, 2 and 5 members | 1.7 s | 2.1 s | The aim is 5 s. 1.0.0-rc.4 took 48 s. |
| `monitor --html --once` | 3.6 s | | Names that had tags stayed text. |
| `add_experts`; `save` | 1.5 s | 6.8 s | Both are at one size. The loss was unchanged at first, and 3.026 live against 3.023 when loaded. |

- **Fetching.** Five members had fetched 8.5 MB of JSONL when the swarm had counted 4.5 million tokens of bytes. They trained on through 45 s without the server.
- **Growing.** A grid four times as large began at 2.41 bits a byte on its own text, and rose by 0.07 in its first half minute, as the guide says. Its export listed both runs' members.
- **Upgrading.** One of five members of 1.0.0-rc.4 upgraded early. It named the swarm's release, changed no file but `control.json`, and trained again under the old release.
  After all had upgraded, the export scored the same to four places.
- **Bad input.** About twenty mistakes in sources, grids, folders and files of experts were each refused within about a second. The unclear ones are below.

## What was wrong, worst first

| | then | now |
| --- | --- | --- |
| **A turn that a held-out chat also had,** in a model of bytes whose template ends turns with `eos_token` | It was cut out of every training chat, so a common system prompt or question vanished. A test of streaming found it. | Only a whole chat is left out. |
| **Chats that pandas wrote into CSV** | They were trained on as plain text, brackets and questions included. | Refused, with the reason. |
| **`"weight": 0`** | The answer was learned. | It is only read. |
| **A `tools` column** | Ignored, so calls were learned without the tools that they call. | Given to the template, with the same tokens as in `transformers`. |
| **Streamed chats** | Parquet was called damaged, and JSONL asked for a template that had been given. | They are streamed. |
| ShareGPT's `from` and `value`; `content` in parts | Refused. | Read. |
| A message with no text | A template's own error, or else an empty answer. | A bad row. |
| `eval` of an untuned model on chats | It asked for an option that it lacked. | It has `--chat-template`. |
| `--stream SOURCE#COLUMN`; a web page's address | "The dataset is gated"; "no such file". | Taken; refused with the form to use. |

**A wrong first fix.** We parsed a message or a tool if it was JSON text. But `datasets` gives the type JSON to whatever has several shapes, at any depth, so a tool's `parameters`
reached the template as one quoted string. Parsing every string that looks like JSON would have changed descriptions and defaults. So the readers now go by the column's type.

## Mended later

**A member fetched a whole row group of parquet** before its first step. It now [fetches pages](streaming-a-dataset.md#pages-of-parquet).

**A list of URLs** still takes a request for each, since a shard's size and version must be pinned. Against a server that took 150 ms for a request and 300 ms for a new connection,
40,000 took 109 s and 2,028 connections. With 160 requests at once in place of 64, and their connections kept, they take **41 s** and 161. Each was one run, on a crowded machine. Round trips of over 220 ms would still miss the minute.

**A chat template had no limit on time or memory.** It may now take 20 million of Jinja's instructions for a chat, which is under a second, and write 64 MiB. Each value that it sets is measured too, so a loop that doubles a text or a list is stopped.
Such a chat fails its file at once, since to skip a thousand as bad rows would take minutes. Our Jinja has no limit on memory, and these ways to make a complete one were only argued:

| way | fault |
| --- | --- |
| An allocator that counts | It can't fail a render, but only end the process or park the thread. Every allocation of a node would pay for it. |
| A process for rendering, with the system's limit | The wheel has no program to start, and each system limits memory otherwise. |

So a macro that doubles its argument, or one filter with a huge result, is still not stopped (`known_bug_a_template_whose_macro_doubles_a_text_is_refused`).

## Not mended

- A member that joins a grown run in a new folder has a new id, and so two entries of credit.
- CSV has no `tools`.
- Wording: `leave` can say twice that others did not take over, `status` calls a stream "the mirror", and a node that waits for the swarm's release shows a run with no name.

# A new reader's marks

**Decision.** Before the release, a reader who had seen neither the code nor the journal read the manual once, and marked each sentence that it couldn't follow.
It then looked the meanings up, and rewrote the sentences. **The reader was a model, so the marks are model-labelled.** No second reader has tried the new wording.

## The marks

There were 178 in 30 pages. Only the top of the known issues and the changelog's newest entry were read.

| pages | marks |
| --- | --- |
| the first pages | README 5, architecture 7, changelog 6, performance 5, known issues 2 |
| guides | volunteers 9, data 9, exports 6, Python 6, growing 4, chat 4, setup 4, planning 4, invites 4, graphics cards 4, streaming 3, upgrades 3, recovery 3, organisers 2, steering 1, watching 1, open models 1 |
| reference | promises 13, model 12, glossary 6, limits 5 |
| internals | custody 18, placement 14, rate 9, trunk 8 |

| cause | marks | example |
| --- | --- | --- |
| compression | 133 | "A member stops training and drops its trunk once, for a minute, it could send less than that." |
| a pronoun with no clear referent | 20 | "It exits with 1 if there is one." |
| an undefined term | 20 | A node "rests"; a council's "fence". |
| a contradiction, real or seeming | 5 | One page had hosts allow 3 times the median rate, and another 2.4. The code has 2.4. |

Most of the compressed sentences were of two kinds. Some chained a rule and its exceptions with "unless" and "or". Others left out a noun after a number, as in "beyond three" or "a fifth restarts".
Splitting the sentence or putting the noun back was usually enough. The marks in the tables of the large runs, and in the note below the README's, were left.

## Following the guides

The reader followed the organisers' page and the guides on growing and chat, with `tiny` on loopback. It chose its own ports and limited each node's cores.

| guide | result | what was missing |
| --- | --- | --- |
| organisers | Three nodes trained, saved and exported. With five, it was safe to leave. | `monitor` runs until it is stopped, and has no point for two minutes. |
| growing | From 512 experts to 1,024. The export scored 2.49 bits a byte, and the grown run's 2.47 after about 0.7M more tokens. | The old node still has the usual port and folder. So the new run needs another port, and every command needs `--dir`. |
| chat | On made-up chats with five possible answers, the loss fell from 7.40 to 0.20, and the model answered and stopped. | Where the template comes from, and that the two commands are alternatives. A model of bytes needs `eos_token` in its template. |

The chat templates were the reader's own, since its download of SmolLM2's failed. llama.cpp, `transformers` and TensorBoard were not tried.

Two messages mislead, and were not mended:

- If a founder's port is taken, `join` suggests `--port`. The run is then founded, but `invite.txt` still leads to the old port, where another run's node refuses it.
- Chats without a template give the right advice, followed by "Too many rows are bad to skip them", though no row is at fault.

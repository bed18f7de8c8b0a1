# Chat tuning

**The problem.** A `messages` column was refused. Chats that an organiser rendered by hand taught the format, but prompts were
learned like answers, exports lost the template, and text that was added to a run had no loss of its own. Adding chats showed only as
the run's loss rising from 8.34 to 8.45 bits.

The choices below were argued and not measured, unless they have a number.

## Where the mask lives

| option | why not |
| --- | --- |
| A second array beside the tokens | Every layer from the chunk to the loss would carry it. |
| The top bit of a stored token | Two bytes have none to spare for 49,152 tokens. |
| Marker tokens, from which a trainer works the mask out | A sequence starts anywhere, so it must search backward, and a passage may begin in mid-turn. |
| Four bytes a token for a whole corpus | Chats are mostly added to a run whose corpus exists. |
| **Four bytes a token for a source of chats, with the top bit** | Chosen. A batch is still a list of numbers, and only the loss looks at the bit. |

A manifest with chats, a template or an added source's held-out text is a new kind of file. All others keep their bytes.
A sequence that is all prompt is drawn again, since it would cost a whole pass and teach nothing.

Between the reader and the tokenizer a chat is text with two noncharacters in it. So chunks, resuming, the held-out end and
`eval` needed no second kind of document.

## Finding the assistant's turns

`transformers` needs `{% generation %}` tags, which few templates have. Marks inside the messages would miss tool calls, and defeat `trim`.

The first design ("Tune on chats, and give each added source a curve") did as most trainers do: it rendered the chat up to each answer,
and looked where that parted from the whole. It was wrong, without a sign, for a template that moves the system's words into the last
prompt: a user's turn was learned. It also took time by the square of a chat's turns.

Now a chat is rendered twice, once with a placeholder for every answer. What the true text has between the same pieces is the answers. A chat
whose pieces don't match is a bad row. Tests compare the tokens and the mask with `transformers`' on three templates that have the tags. They
were written for the tests, after ChatML's, Mistral's and Qwen 3's habits. The only published template that was tried is SmolLM2's, whose tokens agree.

| `init`, processor seconds | first design | now |
| --- | --- | --- |
| 5,000 chats of 2 answers, 6 MB | 1.3 | 1.1 |
| 50,000 of them, 63 MB | 10.1 | 7.8 |
| 100 chats of 100 answers, 6 MB | 6.1 | 0.9 |
| 10 chats of 1,000 answers, 6 MB | 52.3 | 1.1 |

Each is one run of the tests' build on a shared machine, with SmolLM2's tokenizer. As much plain text as the second row takes 2.1 s.

Encoding each turn by itself gives other tokens than a prompt will have. `tokenizers` 1.0 gives no offsets. So the whole text is
encoded once, and each stretch again with the 64 bytes before it, to count how many tokens it adds.

Templates use `bos_token` and `eos_token`, and an export's `eos_token` is the end of a document, which is often another. Changing it would
have changed every base model's export. The stored template sets the two itself, in its first lines, which serves llama.cpp too.

## Curves for added sources

Putting their ends into the run's held-out text would move the run's loss at each addition. They are files of their own, and count in no
pooled loss. `add-data` also puts back a source's lost pieces, and must then make the same ones. So an input with an earlier
source's name has an end held out only if that source had. A first rule, that a namesake never has, relied on the old end's being left out as
held-out text, and failed the test in which that text is lost with the rest.

# The exported model ignored its arguments

**How it showed.** One `Trainer` step on eight sequences gave a loss of 6.469 and a gradient norm of 1.633 as one batch,
and 51.75 and 13.07 as eight accumulated ones. The second of two packed examples had logits up to 7.98 away from its
own. Hidden states were `None`.

**Cause.** `forward` took `**options` and read none of them. `Trainer` takes that signature as a promise that the model
divides by `num_items_in_batch` itself.

**Fix.** Every argument acts or raises. The loss is `transformers`' own, and its `find_packed_sequence_indices` finds
the examples.

| option | why not |
| --- | --- |
| Drop `**options`, so that `Trainer` divides | It then takes a mean of means, which is wrong when sequences have unequal numbers of labels. |
| Take the whole mask from `create_causal_mask` | It finds packing only when there is no padding mask and no cache, and otherwise ignores it silently. And a mask is not enough: the lagged embedding takes channels from the three tokens before, so an example's first tokens would still see the last one's end. |

Both were judged by reading the library, and not built.

**Found on the way.**

- Padding in the middle of a row, as a batch of several turns has, stretched ALiBi's distances and blanked the lagged
  channels. Distances now count tokens, and the embedding follows a pointer to each token's predecessor. Packing only
  has to cut that pointer: within an example, distances don't depend on where it begins.
- A one-element tensor as `logits_to_keep` was taken for a count, and `return_dict=False` did nothing.
- With no `use_cache`, no cache came back, so a hand-written loop passed `None` and lost its context. Outside training
  one is now returned, as other models do.

**Checked.** All 25 cases of `python/tests/test_transformers.py` failed before. On unpadded rows, logits and gradients
are bit for bit those of the earlier code, and greedy, beam and assisted generation give the same tokens. On a small
export of 1.0.0-rc.2, the accumulated loss went from 18.713 to the one batch's 2.339, its gradient norm from 7.082 to
0.885, and a packed example's largest error from 2.48 to 0.000001.

**Found by a second reader,** with other collators and `Trainer` settings:

- With `label_smoothing_factor`, `Trainer` shifts the labels only for classes in its own table of causal models. Ours was
  not there, so it was silently taught to copy its input: a loss of 4.466 where the right one is 4.281. It now enters itself.
- Under autocast, as with `bf16=True`, a model with narrower experts crashed, and any other chose experts by 16-bit scores.
- Examples with padding between them and positions that start at 2 saw each other, with logits up to 5.1 off.

Padding with four kinds of position, beam, prompt-lookup and chunked generation, and LoRA with accumulation were right.

**Still refused:** attention weights, router logits, 4D masks and the static cache. An export carries its own code, so an
older one is mended by exporting again, or by copying in the two Python files.

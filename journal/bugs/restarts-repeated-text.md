# Each restart trained on the same text while the mirror was away

Found by a trial of long runs. Three starts of one node began with the same 4 of its 12 chunks, in the same order.

**Cause.** A start forgot which of the chunks that were read ahead had been used, and listed them in the manifest's order. So did each
`add-data`. A node with a week of text would also have gone through it from the corpus's start to its end, as would all the others.

**Fix.** The used chunks are noted in a file, `used-chunks`, and a start shuffles the rest. Shuffling alone would still have repeated
text, and is what remains on a full disk. Forgetting had one use: a node with no mirror and no peers always had something to train on.
So such a node now goes back to its used chunks, at random.

**Test.** `while_the_mirror_is_away_each_start_goes_on_to_other_text_and_the_last_still_has_some`.

**Cost.** One small synced file for each chunk that is taken.

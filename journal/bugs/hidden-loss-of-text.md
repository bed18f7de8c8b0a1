# One false claim hid that a piece of the text was lost

**How it showed.** All true holders of the text died, one member claimed every piece, and in ten minutes nobody warned.

**The cause.** [Only holders checked claims](false-claims-of-text.md), and none was left. We had thought that anyone else could check one only by fetching the piece, where a liar looks like a crowded uplink.

**The fix.** A piece's name is its BLAKE3 hash, which is the root of a tree. So a random kibibyte of it can be checked against the name alone, in one small call (`corpus/src/excerpt.rs`).
Every four minutes a node asks for one, of the piece that it lacks and that the fewest claim (`store/hearsay.rs`). If nobody shows it four times running, half a minute apart, claims to that piece no longer count against its being lost.
Nothing else depends on the answer, so no copy is made or given up for it.

**The tests.** `a_liar_does_not_hide_that_the_text_is_lost` had been expected to fail. It still failed with a first form of the fix, which looked only once for a claim: a liar that has failed a fetch is out of the sample for a moment.
`liars_that_take_their_time_do_not_hide_a_loss_from_a_member_without_room` and `nobody_warns_of_text_whose_only_holder_has_a_crowded_uplink` were run only with the fix. None was run on real processes.

**The cost.** A new kind of call. A node that lacks some piece has up to four others read it, once in four minutes. The warning takes some minutes, and counts only one of the pieces that liars hide.
It takes longer if many other pieces are as rare, or rarer than the liars make that one seem.

**Tried against it.** The leaf was the question's remainder by the length that the holder claimed, and an excerpt proves little of the length. So a liar that had kept one kibibyte could name a length for which that was the leaf.
In `one_kept_excerpt_answers_few_questions_whatever_length_is_claimed` it answered 100 questions of 100. The remainder is now by a power of two, so it must keep the piece's first half or more. One that does can still hide that the rest is lost.

**Tried against that.** No honest excerpt was disbelieved or too long in 40,473 questions: every length from 0 to 4,200 bytes, and those around the edges of leaves up to a whole piece, each at nine places.

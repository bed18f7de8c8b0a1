# Mirrors that never answered cost a run its text, tokenizer and scores

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** With two mirrors that took connections and said nothing, `add-data` from a backup dropped text that was safe,
and `export` failed. With one, the curve had no held-out loss.

**Cause.** Members were asked for a piece only after every mirror had had 30 s, and the callers gave up sooner. `add-data` took
that for proof that nobody had the manifest.

**Fix.** Members are asked too once the mirrors have had a second. `add-data` and `mix` pass a manifest over only if they reach
the run, and every member in touch answers that it lacks the file. Otherwise they refuse. A mirror that gives no answer is left
alone for two minutes. Requests have threads of their own, since they shared eight with the disk.

**Test.** `a_silent_mirror_keeps_nobody_from_a_piece_that_members_have` failed before.
`a_piece_is_lacked_by_all_only_if_members_say_so` tests the new question.

**Cost.** A manifest or an attachment may be fetched twice from a slow mirror's swarm. Members that are all switched off still
can't say that they have an addition.

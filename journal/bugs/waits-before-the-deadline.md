# Waits came before the deadline

**How it showed.** A call's 3 s began only when the pacer released it, and so did its `ask` in the history, so no judge could see the wait. A batch of
`RemoteMoE` waited up to 10 s for its link, and a layer's first call up to 10 s more to hear of its experts. Of 64 Python threads' batches the slowest took 6.7 s.

**Cause.** A round or a batch could be more than its link carries in 3 s, and was got through by starting each call's clock late.

**Fix.**

- The deadline and the `ask` are dated from when the client is given the call. The pacer's wait, and the delay of a near host's message, are within it. A message
  whose turn is over 1.5 s off is refused at once, as `congested`.
- A step is at least one sequence, and a round of `loom` is 1.3 s of a 10 Mbps link, so sizing alone can't make rounds fit. The trainer keeps a round's rows until the
  link has room, and asks for 0.3 s of the link at a time (`train/src/instalments.rs`). A round may still take over 3 s, which `step_s` shows.
- `RemoteMoE` never waits within a call. A program with more in flight than its link carries calls `swarm.wait_for_link()` first, as the error says. A `backward`
  through several batches does that between them. The wait for the experts is now in the constructor.
- In Python the 3 s include preparing the rows. Those are quantized and read on the calling thread, where before many large calls held up the thread that keeps every
  deadline, and a call that is too large is refused before it is looked over. The calling thread also stops waiting by itself at 2.8 s.

**Tests.** `a_trainers_wait_in_the_pacer_is_within_the_deadline` and `a_batchs_wait_for_its_link_is_within_the_deadline` had been expected to fail, and now also compare
the record with the clock. The second no longer waits for room, since `RemoteMoE` doesn't. The first three tests of `python/tests/test_threads.py` failed before the fix.
The test of a round too large for one deadline now asks through the trainer's instalments, since the client alone must refuse such a round.

**Cost.** A paced call has up to 0.3 s less time, and a near host's up to 0.75 s less. `call_s` includes those waits, so its median rose from 0.78 to 0.95 s in a run
of 16 nodes. With `loom`'s parts on 10 Mbps (6 nodes, 120 s, one run each), useful tokens fell from 227 to 198 a second, in about as many steps, and the loss
was 3.29 before and 3.30 after. A Python program that submits more than its link carries gets `Busy` where it used to wait.

**Tried.** With instalments of 0.75 s, the large round lost calls on five of six other seeds. With 0.3 s it does on four, and before this change it did on ten of twenty.

**Tried against it.** We traced the large round's lost calls. Each is a timeout, to a host about 0.9 s away, whose call of 200 KB takes 1.4 s if nothing has to be sent again. It lost some on 11 of 22 seeds, on 5 of 24 with the pace at 0.6 of
the link in place of 0.75, and on 3 of 23 at 0.2. So the path's own loss causes some, which no pace mends. The rest seem to be near hosts' replies that meet far ones' on the downlink. Neither a smaller burst nor sending to near hosts
at once helped. We kept the pace, since those calls fail in time and are 5% of a round, and the slower pace would cost a fifth. In ten runs of the 64 threads, on four crowded cores, the slowest batch took 2.47 s.

## The large round's lost calls

**Causes.** Traced packet by packet, there were two. The farthest hosts are called first, so each reply caught up with the one before, and two of 200 KB overflow the caller's router. And a request that loses two packets of one parity group is answered
a round trip late, in another reply's time. Either way the call then needs a resend for which a long path has no time.

**Fix,** of the first. When a round is held back, a call of 128 KB or more is an instalment by itself. It is asked for only when the last has had its time, and later still by as much as its host is nearer.

**Test.** `a_round_too_large_for_one_deadline_gets_through_when_the_trainer_asks_in_instalments` now has ten seeds, on paths that lose nothing by themselves. It failed before, and 40 other seeds pass too.
On lossy paths 10 seeds of 40 still lose a call, where 16 did. The test's old form is `known_bug_a_large_round_loses_no_call_on_lossy_paths`, and `large_rounds_in_instalments_lose_under_a_tenth_of_their_calls_on_lossy_paths` bounds the loss.
A parity packet for every eight packets, or every four, in place of sixteen did not make the old form pass.

**Cost.** Such a round takes up to a second longer to ask for.

| tried against the second | seeds that lose a call |
| --- | --- |
| reserving the downlink again when a request loses packets | 12 of 30, against 9 of 20 without; by then the other request has left |
| a further gap of half a round trip between long calls | 3 of 40, and the round takes twice as long |
| a gap of a whole round trip | 1 of 40, at three times as long |

Asking again for a call that has timed out would pass the old test, but a trainer drops its stragglers on purpose.

We also had calls keep to their receiver's grant after 64 KB, in place of 256, so that two replies which meet would share the downlink. Five seeds of 60 lost a call, against six without it.

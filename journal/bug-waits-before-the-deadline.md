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

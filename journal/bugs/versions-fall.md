# A client saw a version fall

**How it showed.** An owner was cut off from the members but not from a client. The client downloaded the heir's save,
0.2.8, and was then served 0.1.22. The same owner took the client's gradients, which were never saved. After voters came
back with old disks, one client's downloads fell from 0.1.99 to 0.1.29.

**Cause.** Only calls raised the client's highest version. The archive remembered nothing, and backward calls were never
compared with anything. Besides, an answer was checked as it arrived, but a batch is handed over when its slowest call
ends, and Python's threads get the interpreter in any order.

**Fix.**

- The archive keeps the highest save that it has shown of each part (`archive/seen.rs`). It asks again while the council
  names a lower one, checks once more as it returns, and raises the client's floor before the caller has the save.
- A floor must not rest on a leader's word, or one lie would make the client refuse the part for good. So `saved` now
  asks a second replica, as a download did, and that replica checks the version too: no higher than the save that it has,
  and of no later epoch than its record's. A survey is still the leader's word, and doesn't count as seen.
- A gradient whose ticket is of an older epoch than the client knows of fails with `Moved`, unsent.
- `forward_many`, `forward_quantized` and `pull` check again as they hand answers over, and Python checks once more on the
  calling thread. The paced calls of trainers and of `RemoteMoE` still end as their answers arrive, which is what the
  history records. They show their user no version.

**Tests.** `races/versions.rs` has the original case, and the same for a shard, for `saved`, for gradients and for
overlapping downloads. `an_answer_that_is_overtaken_before_it_is_collected_is_not_shown` (train) and
`a_leader_that_overstates_a_save_makes_no_reader_refuse_the_true_one` (custody) have the rest. The check among Python's
threads is tested in `python/tests/test_threads.py`, where a signal's handler holds one thread in the middle of its call. It fails with the check taken out.

**Cost.** `saved` takes one more round trip. A download that a newer save overtakes is made again, and fails with
`Outdated` after five tries. An answer that waits in a batch may become `Outdated`.

**Tried against it,** by reading alone. The floor rises only by a certified owner's answer or a seconded save, and a rollback, a give-up, a
review and a merged council each go on in a higher epoch, so no honest history was found in which a client refuses a part for good.

# New seeds on 1.0.0-rc.5

We ran the simulator's seeds from 91370000 on `ca65693d`, at about 15 s of a core each. **Two of the first 270 failed.** Neither lost a save or gave a wrong answer.

## A damaged run file seemed another run's

In 91370169 one bit of a member's stored run file was flipped. At its next start the node said that its folder held another run's saves, and exited.

A stored file counted as damaged if it agreed with the swarm's in the founding or in the signature. But a wrong bit in a length shifts both. Such a file has bytes left over, so that now counts as damage too, and the node takes the swarm's copy.
`no_wrong_bit_makes_a_stored_run_file_another_runs` flips every bit in turn, and asserts that the old rule is misled by some.

## Logs that were damaged long before a restart

In 91370176 four of seven members were cut off, and saved on. They then crashed, and two came back with old disks. The council never restarted, and said that no running member had its latest log.

The other two had signed entry 263, but their own logs offered nothing after 233. Their disks had been corrupted 160 s earlier, while they ran. A replica reads its log only when it starts, and rewrites it only after 128 KiB of appends,
so neither had noticed, and each lost all that came after the damage. That makes four faulty disks, where the design allows two. The council was right to wait, since it would otherwise have undone saves.

**It is open:** `known_bug_logs_that_were_damaged_minutes_before_a_blackout_stop_no_restart`. A replica that read its file back every minute would narrow the gap, but we didn't build that.
A seed that makes no progress now prints what each council waits for, which would have shortened this search.

The three older seeds that had not been traced are explained with [the checks of rc.4](last-checks-of-rc4.md#two-seeds-traced) and [the outside check](outside-check-of-quick-saves.md#on-the-last-build).

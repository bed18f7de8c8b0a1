# Beside a nearly full holder, some parts were never saved

**Found by** `attempts_that_were_never_saved_do_not_fill_a_disk_for_good`, when other changes had shifted its timing.

**How it showed.** One of three members had room for three more copies at a time. The same parts took it again and again, and one of eight went unsaved for ten minutes.

**Cause.** A batch was sent with shards first and with parts that had failed last, and a holder takes the first that come.

**Fix.** If a batch has a part that was refused, its oldest work goes first, after repairs and handovers. Which parts are in the batch is unchanged, so one that is always refused still keeps no other out.

**Test.** That story failed before, on its own seed and on two of five others.

**Cost.** While a part is refused, its bytes go before the shards'.

## Again, with lanes

[Lanes](../lanes-for-saves.md) made each large part a batch of its own, so the order within a batch no longer helped them. The holder had room every 30 s, three parts that had not failed
took the three lanes and the room, and the others came last each time. The same story failed.

**Fix.** When enough disks have room again, each large part that waited has one try, oldest first. A part that is always refused gets no more than that one.
The story passes on its own seed and on the next eleven, in about a quarter of the time allowed.

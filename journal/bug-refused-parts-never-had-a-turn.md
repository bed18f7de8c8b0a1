# Beside a nearly full holder, some parts were never saved

**Found by** `attempts_that_were_never_saved_do_not_fill_a_disk_for_good`, when other changes had shifted its timing.

**How it showed.** One of three members had room for three more copies at a time. The same parts took it again and again, and one of eight went unsaved for ten minutes.

**Cause.** A batch was sent with shards first and with parts that had failed last, and a holder takes the first that come.

**Fix.** If a batch has a part that was refused, its oldest work goes first, after repairs and handovers. Which parts are in the batch is unchanged, so one that is always refused still keeps no other out.

**Test.** That story failed before, on its own seed and on two of five others.

**Cost.** While a part is refused, its bytes go before the shards'.

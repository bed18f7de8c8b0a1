# A download was of a checkpoint that was never confirmed

**How it showed.** In the strict check's `leavers` (seed 92001), an owner left with its step 80 unconfirmed, and its heir served step 79 in the
next epoch. After a blackout the review adopted step 80, and a download gave that, in the older epoch, as the last save.

**Cause.** `saved` waited until what a review or a census had found was saved again, but a download did not.

**Fix.** A download waits too, as it does after a rollback, and so gives those weights under the new epoch. An import is not waited for.

The review still adopts the checkpoint. It could pass over any from an epoch that the record has ended, but the entry that ended it may be
one that the old disks had uncommitted, and that the forgotten history overwrote. A confirmed save would then be left out.

**Test.** `no_download_is_of_an_unconfirmed_checkpoint_from_before_an_epoch_that_has_served`, for a review and for a census. It failed before.
`leavers` with that seed then broke no promise.

**Why saving took 95 s to resume there.** The last to leave was by then the only voter. It led 22 s after the first node was back, having asked the swarm for a
later configuration. The review let 58 parts go on at 36 s. The other 19 waited out its minute, which it does for a part with an owner or a holder that doesn't answer, and six
members had gone for good. That is as designed, and we left it.

**Cost.** In a swarm that is too small to save, a download of such a part fails after 40 s. `export` waits that long once, and then takes
each under the version at which its owner starts it.

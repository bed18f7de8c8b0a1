# A snapshot that one returning holder did not complete

**How it showed.** A story takes eleven disks back in time, stops a part's three other holders, orders a snapshot, and starts the first of the three again.
1.0.0-rc.2 completed the snapshot. Later builds listed it with no parts after two minutes, and we took that for a regression.

**Cause.** The story was wrong. It chose the members to stop by one part, and ignored the other parts that they hold.

| build | seed | stopped | returns | last holders of the other parts that wait | after 120 s |
| --- | --- | --- | --- | --- | --- |
| 1.0.0-rc.2 | 241, the story's | 10, 5, 21 | 10 | 10 and 5 | complete |
| 1.0.0-rc.2 | 243 | 22, 1, 23 | 22 | 22 and 1, twice; **1 and 23** | one part is missing |
| with witnesses | 241 | 14, 9, 12 | 14 | 14 and 9; all three; 14; **9 and 12** | still open |

1.0.0-rc.2 also passed seeds 242, 244 and 245, in which the member that returns holds every save that waits. So both builds wait in the same case, and only the
placement for this seed has changed. "No parts" is how any open manifest is listed. The swarm was serving 25 of its 26 parts, and `status` named the last, with its two holders.

**Options.** Only the last was built.

- Take an older copy of the part. The story exists to forbid that.
- Change placement until this seed passes. Another would fail.
- Close the manifest early, with a hole. It would still be incomplete, and for good.
- Have the story state what it assumed.

**Tests.** Both keep the seed, the swarm, the faults and the limit of 120 s. Custody did not change.

- `a_snapshot_is_completed_when_one_absent_holder_returns` has the old steps and assertions. It chooses a part with several absent holders, of whom the first holds every save that waits.
- `a_snapshot_waits_for_one_holder_of_each_part_and_takes_no_older_save` plays the case that failed. It reads every running member's disk to show that the save is on none, wants the
  snapshot unnamed meanwhile, and wants it complete once one holder of that part returns. It replaces a looser story in which all holders returned.

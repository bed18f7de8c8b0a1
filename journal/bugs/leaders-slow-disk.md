# A leader with a hung or slow disk was never replaced

**Found by** the tester of councils and saves, and the tester who followed the others' leads, at the start of the round.

**How it showed.** With the leader's disk frozen, nothing was saved for over two minutes, until the honest leader was named as a suspect. With 13 s for each sync, every `saved` and `export` failed.

**Cause.** A leader stepped down only if its commit index stood still. Its followers kept that moving, but it applies only what it has synced itself.

**Fix.** It times one entry after another, and steps down if its own write takes 3 s more than four times what the commit took (`consensus/disk_lag.rs`). A fixed limit would pass the lead round for ever among disks that are all slow.

**Tests.** `a_leader_whose_disk_hangs_or_is_far_slower_than_the_others_is_replaced` failed before. `a_leader_whose_disk_is_as_slow_as_the_others_stays` is its control.

**Cost.** One sync of about 4 s among fast disks now costs an election.

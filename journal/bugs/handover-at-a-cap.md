# A node near its monthly cap stopped without handing over

**How it showed.** The strict check gave a running trainer a cap of 80 MB. It rested within a second, its last steps were dropped, and a join to its expert was late.

**The cause** was not the day's share, which ends in a handover (`a_node_that_has_used_its_days_share_hands_over`). Only the stop at 99% of the month's cap
is so quick. That run's record is gone, but a trainer on loopback has moved about 100 MB after 70 s, so its cap was probably spent when it was given.
The node then stops at once, as the guide says, and that stays: the volunteer's limit comes first, and nothing that was saved is lost.

But the same stop could also come by surprise. On a period's last day the handover began at 95%, and the 4% that are left of a small cap are too little for one.

**The fix.** A node also ends its day when the cap has room for only three more minutes at its present rate.

**The test** is `no_handover_is_cut_short_by_a_small_cap`. On real processes, two nodes were given caps with room for 25 s, on their period's last day or two. Before
the fix both stopped dead, and said to keep their folders. With it both handed over, in 4 and 7 s.

**The cost.** A node may leave three minutes' traffic of its cap unused. With 200 GB at 30 Mbit/s nothing changes.

**Tried against it,** by reading alone. A node that stops dead drops only steps that were never confirmed as saved, as a crash does, and goes on saying that its folder is needed.
A burst of traffic can end a day early, and the later days get what it left.

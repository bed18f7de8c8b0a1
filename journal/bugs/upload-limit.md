# A node sent a little more than its upload limit

**How it showed.** On real processes a node sent 1.0005 Mbps over 45 s, under a limit of 1 ([run 41](../strict-check-runs.md)).

**Cause.** It was paced at exactly the limit, and the pacer may run about 0.15 s ahead of its rate. A measure that begins when it is level and ends when it is ahead comes out over.

**Fix.** The node is paced a fiftieth below the limit. A hundredth was too little.

**Test.** `a_node_with_more_to_send_passes_its_upload_limit_in_no_fifteen_seconds` saw 126,243 bytes a second before, under a limit of 125,000. The run on real processes was not repeated.

**Cost.** 2% of a limited node's upload. Over a few seconds it can still be above the limit.

**Tried against it,** by reading. Both places that set the limit use the lower rate, and the least limit leaves it far above zero. A node now counts as slow under a limit of 2.45 Mbps, where it was 2.4.
Under the least limit [a handover never ended](handover-without-holders.md#on-a-link-under-1-mbps), which has another cause.

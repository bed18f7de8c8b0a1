# A full disk made a node forget its month's traffic

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** A node spent its day's share on a full disk. After a restart it spent it again: 62 MB were moved, and 31
counted.

**Cause.** A failed write of the ledger was only noted, and a resting node never wrote again.

**Fix.** The count is then written over the old ledger, without the curve, which needs no room. If that fails too, a node with a
cap rests, and the write is repeated until it succeeds.

**Test.** `the_count_is_kept_on_a_full_disk` and
`a_node_with_a_cap_rests_until_its_count_can_be_written`. On a full tmpfs, 30 MB are now moved, and 31 counted.

**Cost.** A power cut during the write in place may damage the ledger, and the node then rests until it is given its limit again.
A restart on a full disk loses the node's own loss curve.

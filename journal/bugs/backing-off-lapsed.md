# A node stopped backing off in the middle of a download

**Who found it.** `a_download_is_noticed_within_5_s_and_gets_most_of_the_link_until_it_ends`, when [a change to transfers](transfers-among-calls.md) shifted its luck.

**How it showed.** Some 10 s into another program's download the node took its whole link back, and its own load then hid the download.

**Cause.** Once the node backs off, the queue is gone until TCP has grown into the room. The node waits 5 s for it to return, but ended that wait before it looked at the fifth second.

**Fix.** It looks first.

**Test.** That one, unchanged. With its seed shifted by 0 to 11 it passed 4 times before both changes, and 7 times after.

## TCP took longer than the wait

**Cause.** On two of those seeds the queue took six or seven seconds to return. The share of late acknowledgements was rising all the while: 3, 11, 38, 64, 89 and 100%.

**Fix.** The wait goes on while that share is over a half, and rises by 3 points a second.

**Test.** `a_node_that_has_noticed_a_download_backs_off_until_it_ends` has 12 seeds, and failed without the fix. So did three other dozens, which pass with it.

**Cost.** Where peers' queues delay most acknowledgements, a node may take its link back a second or two later.

**Again, on a plateau.** When transfers lost their parity, one seed's shares were 71, 89 and 89.5%: just too few to go on, and no longer rising. The rise is now taken over two seconds. The test is unchanged,
and two other dozens of seeds pass it.

## Still open

On three of those 12 seeds the download isn't noticed within 5 s: `known_bug_every_download_is_noticed_within_5_s`. While the node's own calls fill most of the link, as few as 45 to 78% of acknowledgements are late, which peers' queues can cause too.
We tried beginning at 85% and at 75%, in place of 95%. Each still missed a download, and each made a node back off for its peers' queues.

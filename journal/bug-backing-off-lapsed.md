# A node stopped backing off in the middle of a download

**Who found it.** `a_download_is_noticed_within_5_s_and_gets_most_of_the_link_until_it_ends`, when [a change to transfers](bug-transfers-among-calls.md) shifted its luck.

**How it showed.** Some 10 s into another program's download the node took its whole link back, and its own load then hid the download.

**Cause.** Once the node backs off, the queue is gone until TCP has grown into the room. The node waits 5 s for it to return, but ended that wait before it looked at the fifth second.

**Fix.** It looks first.

**Test.** That one, unchanged. With its seed shifted by 0 to 11 it passed 4 times before both changes, and 7 times after.

**Still open.** On three of those seeds the download isn't noticed within 5 s, and on two the node stops backing off too soon. In the one that we traced, the node's own calls took two thirds of the link, and under 95% of acknowledgements were late.

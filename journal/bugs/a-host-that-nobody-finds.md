# A newcomer that outlived its contacts hosted experts that no client found

Found by the tester of the fixes to custody. A newcomer joined, and seconds later all whom it knew died. Other members returned, and gave
the council up. It enrolled the newcomer and gave it two of eight experts, which clients still couldn't reach 138 s later.

**Cause.** The council's messages connected the newcomer to those members. But the DHT learned of peers only from its own messages and its bootstrap addresses, so the newcomer's records reached nobody.

**Fix** (`dht/src/refresh.rs`). Every 15 s a node looks for open members to which it is connected, that would be among its neighbours, and that its table lacks. It pings one that was so at the last look too.

**Test.** `members_that_have_outlived_their_contacts_are_found_once_another_layer_connects_them`, with 1, 3 and 14 survivors. It failed without the fix.

**Cost.** None in a whole swarm, where a node knows its neighbours. Such a newcomer stays hidden for up to 30 s after it is connected.

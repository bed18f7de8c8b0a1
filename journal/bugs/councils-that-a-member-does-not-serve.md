# A member knew nothing of the councils that it doesn't serve

**Found by** a tester of large swarms.

**How it showed.** Beyond about 150 members, each serves only some councils. The others' lost saves and stops were missing from its `status`. And parts
of one council waited for room, while a large member of another had plenty.

**The cause.** All that a member knew of a council came with its polls.

**The fix.** A leader puts its council's lost saves and lack of room under one key of the DHT, and a signer that its council has stopped. Members read that key, and believe a council's signers.
One with room for a quarter of a council to spare serves as many councils as it takes to reach one that lacks room. Ten minutes after the shortage it leaves them again, but keeps parts that fit nowhere else.

**Tests.** `every_member_warns_of_a_lost_save_whichever_council_it_serves` and `a_large_members_room_counts_for_every_council_of_a_large_swarm`.

**The cost.** A lookup for each member every 20 s, in such a swarm only.

## A council none of whose signers ran

A reading of that fix found that only the council's own members then said that it had stopped. Its witnesses now put that under the same key. Anyone could, so a reader
believes it only once it has looked the council up, and called each signer in vain.

`every_member_warns_of_a_council_none_of_whose_signers_runs` had 46 silent members before. The cost is those calls, every 20 s while the claim stands. If no witness runs either, the council's other members still tell nobody.

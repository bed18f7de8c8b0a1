# A reply of over 2 MiB was refused for ever

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** An idle host answered calls of 2.0 MB, and called every one of 2.2 MB `Busy`, though the guide allows 3.9. A run with a shard of 3.2M weights never trained again after a blackout.

**The cause.** The host allowed a reply half of a message, and the client fifteen sixteenths. And a trainer could get a whole shard only by a call, though a shard may have 32M weights,
and a link of 10 Mbps carries under 2 MB in the time that a host allows.

**The fix.** Both ends use one limit. A trainer whose pulls of a shard go unserved twice fetches its save, which has no such bounds, and pulls the deltas since.
A host also used to price a pull as the whole shard whenever the shard was busy, and now reads its log of deltas.

**Tests.** `a_host_answers_a_call_of_nearly_the_largest_size` and `a_newcomer_trains_on_a_shard_that_no_call_can_carry_whole`.

**The cost.** A trainer on a full link may fetch saves that it could have done without, one at a time.

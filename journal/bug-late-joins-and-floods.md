# Joins were late through a flooded downlink

**How it showed.** [First](the-whole-loom.md) with `loom`'s parts on 10 Mbps. In the test, a hundred callers push 16 times an owner's link, and a newcomer's handshake is lost among their packets.

**Cause.** A request's first 256 KB keep to no grant, and the owner can't refuse what its router drops. The client throttles forward calls, but nothing slowed pushes.

**Fix.** When a push of over 4 KB times out, and some of it is unacknowledged or over a ninth was lost, the caller limits its pushes to that peer to 32 KB/s, and to 4 KB/s after a second (`net/src/pace/request_limit.rs`).
What is over the limit is refused at the caller, as `busy`. Each push that gets through with little loss doubles it.

**Tests.** `a_newcomer_joins_through_and_reaches_an_owner_whose_downlink_is_flooded` had been expected to fail, and passes on 32 seeds of 32. With a rule very like this one, the slowest of 480 joins took over 9 s. The rehearsal of `loom` has not been repeated.

**Attempts that failed.** Going by the losses that QUIC reports was too slow: a caller none of whose packets arrived learned of no loss for 9 s. Limiting forward calls too, on top of
the client's throttle, left a storm's callers too little of the link. A gentler rule, which halved the limit and raised it fourfold, left the link so full that one join in 180 was late.

**Cost.** After an outage of a few seconds, a trainer's next push to that owner may be refused for up to 48 s, and pushes of 128 KB take about a minute to get their pace back.

## Joins in a rollback

Three joins once took 10.1 to 10.7 s during a rollback, on a busy machine. Each owner lets go of its parts and loads them again, and a newcomer waits for that. We could not repeat it:
`newcomers_reach_their_experts_all_through_a_rollback` starts 80 joins around one, and the slowest on four seeds took 8.1 s. On real processes, none of 1,112 joins in four rollbacks was late, and the slowest took 7.4 s.

## Still open: a starved owner

On real processes, 1 of 184 joins was late while the busiest hosts had about 1.4% of a core, and 46 of 184 with a quarter of that. Such an owner answers its leader's polls, which wait far longer than a call, so it keeps its parts.
On virtual time, under light load, no join was late at 0.002 of a core, and at 0.001 they were for 30 to 40 s. Taking its parts sooner would shorten that, at the price of their unsaved steps, and was not tried. It has a `known_bug_` test.

## Still open: a downlink of 2 Mbps

A client that calls 4,096 experts on 200 hosts within 4 s reaches all of them on an uplink of 2 Mbps, and 10 to 18% on such a downlink. With 40 hosts it reaches over 90%. By our reading, the downlink's
estimate stays at 10 Mbps, since it falls only when replies have been held back, and these are too small for that. [What was tried](pacer.md#not-fixed-a-link-far-slower-than-the-first-guess).
It has a `known_bug_` test.

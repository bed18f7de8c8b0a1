# A newcomer dialled 280 hosts a second on any link

**Who found it.** A reading of the project's records.

**How it showed.** A caller on 50 Mbps reached [3,590 of 4,000 hosts](../four-thousand-members.md#two-crowds-by-themselves) within 10 s each.

**Cause.** Dials keep to three quarters of the uplink's estimate, so they never showed that the link is faster. Nor could a stranger's answer, as its shortest round trip isn't known.

**Fix** (`net/src/transport/dial.rs`). While calls wait for 256 dials or more, a burst of them leaves about every 640 ms, with pings on the eight oldest connections behind it. The usual estimator learns from those.
A node that is backing off sends no burst.

**Test.** `a_newcomer_on_a_fast_link_reaches_four_thousand_hosts_that_it_calls_at_once` had been expected to fail. The case was not run on real processes.

**Cost.** Eight pings a burst, and up to 110 ms of queue on a link that is no faster.

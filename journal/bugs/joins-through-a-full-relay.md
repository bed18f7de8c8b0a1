# Joins were late through an overloaded relay

**Who found it.** A reading of the project's records.

**How it showed.** Callers offered [the only relay](../cost-of-nat.md) several times what it passes on. On three seeds, 30 of 180 joins to the hosts behind it took over 10 s.

**Cause.** A relay prefers senders that offer little. That let a newcomer's packets through, but the answers came from a busy host, and were dropped as readily as its long replies.

**Fix** (`net/src/nat/light_flows.rs`). A relay also prefers a client's packets to a caller for whom it has lately offered under 32 KB, for up to a quarter of its rate.

**Test.** `nearly_all_newcomers_reach_a_host_whose_relay_is_overloaded` allows 3 late joins of 60. Without the fix its story has 9. The case was not run on real processes.

**Cost.** A client that makes up callers can take that quarter from busy ones.

**Still open.** On six seeds, 2 of 360 joins were late, and we didn't trace them: `known_bug_newcomers_reach_a_host_whose_relay_is_overloaded`. Bounds of 6 and 12 KB left more late. The relay is as overloaded as before.

**An attempt that failed.** We had new relayed connections repeat their lone packets every 300 ms, as a newcomer's first does. Of 1,200 joins on 20 seeds, 9 were late without that, seven of them on one seed. One was late if the dialler repeats, and two if both sides do.
It adds to a full relay's load, and wasn't kept.

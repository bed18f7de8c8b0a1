# A client on a narrow downlink reached few of the experts that it called

**Who found it.** A reading of the project's records.

**How it showed.** A client on 2 Mbps called 2,048 experts within 2 s, and reached 21% of them in 10 s.

**Cause.** The DHT's replies reserve no room on the downlink, and [filled it](late-joins-and-floods.md#still-open-a-downlink-of-2-mbps). A read that is slow then asks more servers.

**Fix** (`dht/src/read/rationing.rs`). A node has at most eight reads in flight while three quarters of its latest acknowledgements are late, and for 5 s after. So it does when it begins to watch the directory, until its leading keys have been read.
A read gives its place up when it is overdue, so the dead hold none for long.

**Test.** `a_client_on_two_mbps_that_calls_all_experts_at_once_reaches_three_quarters_and_no_call_is_late` asked for a twentieth before. On four seeds the client now reaches 84 to 91%.

**Cost.** A new watcher reads its leading keys eight at a time, where it read 16. A node whose link has a standing queue looks up many keys more slowly. Nothing was run on real processes.

**Still open.** `known_bug_a_client_on_two_mbps_reaches_most_experts_when_it_calls_them_all_at_once` asks for over 90% on eight seeds.

| tried | reached |
| --- | --- |
| every node begins with 8 calls in flight, and adds one for each 8 prompt replies | over 90% on one seed, but a burst of lookups on a sound link timed out, in two tests |
| a slow start of whole reads, from 8, 4 or 2 | 49%, 68%, 87% |
| the limit only on a full link | 70% |
| that, with one helper for each read and a longer wait before it asks servers | 73 to 76% |
| the limit only for a new watcher's awaited reads | 63% |
| the fix, with five places | 84 to 90% |
| the fix, with one helper for each read | 87 to 94% |

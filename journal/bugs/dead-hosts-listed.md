# Lookups returned dead hosts

**How it showed.** A member that kept vouching for a crashed host's announcement had newcomers' lookups return it 31, 60, 120, 300 and 600 s after the crash. And a client
whose clocks had stood still through a sleep returned a host that had died a minute before, from its cache.

**Cause.** A lease is the word of whoever passes it on, counted by the reader's own clock. Neither can be checked.

**Fix.** `lookup` asks each host that is listed, and returns those that answer. An answer to a question that was put after the lookup began rests on no clock and on nobody else.
Calls still go by the records, since they ask the host anyway, and a gate chooses only hosts that answer. The lab's probes still record the DHT's bare word (`Client::listed`), so
the check of promise 5 goes on testing the leases, and is as strict as it was.

**Tests.** `a_crashed_host_is_gone_from_lookups_in_thirty_seconds_whatever_one_member_says`, which is the original case, and
`a_client_whose_clocks_stood_still_lists_no_host_that_died_meanwhile`. Both failed before. Three tests that only needed the DHT's word now call `listed`.

**Cost.** Among 16 members on home links, a new client's first lookup took 2.05 s at the median, where the DHT alone took 0.97. Of 100, 21 timed out, where none had; all 100 second tries
succeeded, in 0.63 s. A lookup that lists a dead host waits until that falls silent, and one that lists only a dead host may time out.

**Its limit.** The liar's record still lies in caches. Calls pass over it for the heir's, whose epoch is newer.

**`live_experts` had the same fault,** and listed a host that had died during a sleep. It now waits until two hosts' timestamps have shown that the client did not sleep, and otherwise asks each host. That costs it a round trip.
`a_client_whose_clocks_stood_still_calls_no_expert_live_whose_host_died_meanwhile` shows that the list which it used to return has the dead host's expert, and that the new one doesn't.

**Tried against it.** A paused host was left out. [That and most of the cost are mended](lookups-left-out-live-hosts.md), by a new rule for which hosts are listed.

| not built | why it isn't enough |
| --- | --- |
| The writer signs an expiry. | Clocks may be wrong by minutes, and the promise is 30 s. |
| The writer reveals a hash chain. | It would keep honest caches clean. A newcomer can't tell how old a link is. |
| Cap what hearsay adds to a lease. | Trainers' caches live on hearsay alone. |
| Two servers must vouch at first hand. | Every read would need two answers, no cache could give one, and in an open run one person can be both. |

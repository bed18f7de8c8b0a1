# Callers that lost their replies took a node's uplink

**How it showed.** Eight keys behind 0.1 Mbps asked a holder for saves, and it took its own uplink for 54 KB/s. One key proved to be
enough. Behind 0.02 Mbps, it made every other peer's calls and downloads time out for the minutes that it was tried, and the estimate fell to 15 KB/s.

**Causes.** Retransmissions were paced only by the whole uplink, and go before any new data, so a peer that lost most of a megabyte
had the link to itself. And the uplink's estimate took those losses for its own.

**Fix.** A peer that has had a long reply and loses most of what it is sent, in two seconds running, is choked (`net/src/pace/choke.rs`). All its packets keep to
0.85 of what it last took, and its long messages are no part of the backlog. The limit doubles in each good second, and ends after six. While any peer
is choked, the estimate falls below 5 Mbps only if the queue also stood for a peer that isn't.

**A sibling.** A request reserved the downlink by the size that its header named. Twenty keys that sent 4 KB/s each had a node's own calls
refused as `Busy`. Requests now reserve at most 4 s of the link beyond what has come of them.

**Tests.** `net/tests/net/greed.rs`, and two in `node/tests/peers/memory.rs`, of which the original had been expected to fail. The net's
cases failed with their fixes switched off. Of 36 mixes of 1 to 20 callers, their downlinks and their round trips, 35 let each honest download through but
the first, if the node had any other traffic; that was with a floor of 10 Mbps. In the last, twenty callers really took 10 Mbps between them.

**Attempts that failed.** The choke alone left the estimate to collapse in about a quarter of the mixes. Admitting a member's first download
whatever the estimate said changed next to nothing. A floor of 10 Mbps kept a link that had really fallen to 8 from being learned.
Choking any peer, and not only callers, kept a node whose link had fallen to 1 Mbps from noticing it by its saves, on 7 seeds of 8.

**Cost.** An honest peer whose path collapses is sent less for six seconds. An uplink of under 5 Mbps is learned only when light traffic suffers too.

**What is left.** The first seconds, before the choke.

## Three more ways, mended later

- **A lone caller that loses too little to be choked** had an idle node take its uplink for 48 KB/s. Nothing tells that caller's link from the node's own, so the
  node no longer draws the conclusion: if only one member's packets are late or lost, and it has had long replies, the estimate stays at 5 Mbps or more. The connection's own ceiling slows that caller.
  The test is `a_lone_caller_that_loses_a_little_does_not_lower_an_idle_nodes_uplink`. For two such members, see [below](#two-lossy-callers).
- **Replies of under 20 KB never led to a choke.** Four keys that lost theirs made another peer's call and download time out. Now 20 KB of any replies that wait for
  acknowledgement count as a long one. The test is `callers_that_lose_most_of_their_short_replies_leave_the_uplink_to_others`.
- **A second without news counted as a good one.** At round trips of 1 s, peers that took only small packets were freed again and again, and a dozen filled the uplink with retransmissions.
  Such a second now changes nothing while an acknowledgement is due. `replies_that_are_never_acknowledged_are_not_kept_without_limit` found it.

The first two tests failed before. **Cost:** a node whose uplink is under 5 Mbps, and that talks to one member alone, goes on overrating it.

## A holder that loses its saves

An owner's retransmissions to one holder behind 0.02 to 0.5 Mbps made other peers' calls and downloads time out. With two, its estimate fell to 104 KB/s.

**Fix.** A holder is choked like a caller, but only in a second in which some other peer has acknowledged promptly, having lost nothing lately. That shows that the loss isn't in the node's own
link. When its own link collapses there is no such witness, so it still learns that by its saves. A leader's polls are enough for a witness.

**Test.** `holders_that_lose_most_of_their_saves_leave_the_uplink_to_others` failed before, in all of its five cases.

**Cost.** An honest holder whose path collapses is sent less for six seconds.

## Two lossy callers

They can't do more than one can to a node that is polled, as every member is. In 56 mixes of 2 to 4 callers behind 0.2 to 2 Mbps, with round trips of 20 to 1,000 ms, the estimate stayed at its floor of about 5 Mbps or
above in all but two, where four callers took it to 4. `two_callers_that_lose_a_little_do_not_lower_the_uplink_of_a_node_that_is_polled` passes with no change.
A node that heard from nobody else at all fell to between 1.3 and 1.9 Mbps in 4 mixes of 16. It then has nobody else to send to, and two honest callers must be believed in the same way.

**Tried against the choke of holders,** on links with queues of only 3 to 25 ms, where a full uplink shows no delay. An owner whose uplink fell to 1 or 3 Mbps learned that with the same estimates as without the fix, on three seeds each.
Eight honest nodes took 30 to 71 s for a round of 2 MB saves, and 30 to 69 s without it.

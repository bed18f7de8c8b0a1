# Lookups that passed over a key's servers said that live experts had no host

**How it showed.** In two tests, in which nobody lies. Each is below, with its fix.

**The cause.** A reader went on to the next nearest members, which had none of the key's records, and took their word. [The rule against that](partial-lookup.md#a-server-that-lies) held only for servers
that the reader itself had found silent in the last 12 s.

**A client that had been cut off.** After 14 and 25 s without a link, 21 and 14 of its lookups were answered with no host. It had given up on every server more than 12 s before, and asked the first few that it heard again.
Now those 12 s begin when the client is back online, and a silent server also counts as missed if any peer names it during the read.
`a_client_that_was_cut_off_is_told_of_every_live_host_or_of_nothing` failed before.

**A newcomer, just after the servers had died.** The members that it asked had given them up already, and so never named them. Now a member whose listing is not complete also names the key's servers that it has lost in the last 12 s, if they are at least two.
The newcomer then finds them silent itself. `a_newcomer_is_told_of_servers_that_have_just_fallen_silent` failed before. A window is left if no member that is asked has ever heard those servers, which is unlikely of their nearest neighbours.

**The cost.** Such lookups time out, until two servers are heard or a successor has the key's writers. A reply can have three more contacts. Neither case was run on real processes.

**Tried against it.** A client looked up 16 experts twice a second, at round trips of 50 and 600 ms. It was cut off for 9, 70 and 1,000 s, and six times for 7 s. It was cut off from 5, 9 and 12 of 14 members, and paused with and without its clocks.
Six members died 4 s apart, and four swarms lost two members or more at once. No answer left out a live host, and the last timeout came at most 20 s after the fault. The tests pass on six other seeds.
A *member* that is cut off, and serves the key itself, did call hosts gone after 10 s. No program looks up through a member's client: Python's is a pure client.

In swarms of 4 to 16, a client behind a symmetric router was for 7 to 30 s paused, frozen with its clocks, cut off and given a new address, held to 20 kbit/s, or left with one member.
In those 20 runs no lookup left a host out, and only the first two rounds after the fault had any timeout.

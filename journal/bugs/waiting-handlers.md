# Calls that waited in their handlers, and what QUIC kept

Both were left open by [the memory budget's fix](memory-budget.md).

**How it showed.** Fourteen keys with a thousand waiting calls each had every call of over 48 KB refused. And 56 keys that
acknowledged no large packet had a node keep 800 KB for each, outside any budget. So did 47 that left a gap at the start of a stream.

**Causes.** A handler is charged 16 KB that its caller never sent, and can't be dropped. A message was released from the budget when
QUIC was given it, and nothing was charged until its header had been read.

**Fix.**

- What handlers take beyond their requests' bytes has half of the budget (`net/src/calls/handlers.rs`). One kind of call may hold only as much of that as is
  still free, so there is always room for the other kinds. For a member that holds under 1 MB it may hold four times as much.
- What QUIC has kept for over 10 s is counted, in both directions (`hoards.rs`). Beyond 32 MB in all, the connections that have kept it longest are closed.

**Tests.** These failed before, or with the limit lifted, and pass now: `many_keys_calls_that_wait_in_their_handlers_leave_memory_for_others`, which is the original case,
`calls_that_wait_in_one_handler_leave_room_for_a_save_and_for_a_modest_caller_of_that_handler`,
`replies_that_are_never_acknowledged_are_not_kept_without_limit` and `what_follows_a_gap_at_the_start_of_a_stream_is_not_kept_without_limit`.

**Cost.** A node handles 3,000 to 4,900 calls of one kind at once, where it handled 12,000. An honest connection that stalls for 10 s may be closed, if others are hoarding.

**Not built.** Dropping a handler that waits. Many are written to run to their end, and one that stopped between a write and its record could lose a save.

**Tried against it.** On real processes again, five keys' 5,000 challenges raised a holder's peak from 118 to 200 MB, and 63 MB of empty offers a node's from 104 to 166.

## Many keys in an open run

**How it showed.** Some eighty keys, each within a modest member's share, had the kind of call that they flooded refused to others.

**Fix.** Handlers have a reserve of 16 MB besides, for callers that hold no more than two small calls. In an open run each IPv4 address or IPv6 /48 gets two places in it, however many keys it has. Relayed callers share one address's places.

**Tests.** `a_hundred_keys_that_wait_in_one_handler_leave_room_for_another_caller_of_it` had been expected to fail. `any_number_of_keys_at_four_hundred_addresses_leave_room_in_their_own_kind_of_handler` counts the places.

**Cost.** Handlers can take 112 MB of the budget, where they took 96. During such a flood, a caller that is relayed or shares the flooder's address may still be refused.

**Its limit.** One person with over 500 addresses fills the reserve too, and no rule can tell those from as many members: `known_bug_one_person_with_many_addresses_leaves_room_in_a_handler`. Other kinds of call are still answered.

**An attempt that failed.** We kept the reserve for peers that had been connected for a minute. Such a caller was then served during the flood, until the flooders waited 70 s first. A newcomer was refused by only a hundred keys, so
`a_hundred_keys_that_wait_in_one_handler_leave_room_for_another_caller_of_it` failed.

**Tried against it.** Addresses count only in the reserve, which is room that there was not before, so members that share one are refused nothing new. On real processes, an open run of 98 nodes on one address hosted every part.

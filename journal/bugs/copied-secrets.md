# Whoever copies the recovery key or a personal invite has it for good

A reading of the project's records found both. They are still open.

## The recovery key

The run file names one recovery key, and a copy of it can take the run at any time (`known_bug_a_copy_of_the_recovery_key_is_of_no_use_once_the_organiser_has_replaced_the_keys`).

**An attempt that failed.** In a prototype of the set of orders, the recovery key signed a successor, and then counted no more. A member that had the organiser's successor refused the thief. But one that heard the thief first
took the thief's successor, and refused the organiser's later replacement for good. Today the organiser's next replacement wins such a member back, unless the thief has used up the numbers.
Both successors bear the same signature, so only a record that the swarm agrees on could choose between them. A replacement that was cut off and repeated would split honest members in the same way. We undid it.

## A personal invite

It is the member's key, so its delegate, or anyone who has seen it, can act as that member.

**An attempt that failed.** In a prototype the invite certified a key that the node made, and each peer took only the first such key that it met. The peer that had met the member refused the thief. But one that met the thief first
took it, and then refused the member. So one invite became two members, each shut out of part of the swarm. We undid it.

A record in a council would make peers agree, but not on the right key: a delegate, or whoever reads the argument, has the invite before the member's node has sent a packet. And a member that has lost its folder, and uses its invite again as the guide allows, shows just what a thief would.

No program can keep an argument out of the list of processes, since the system lists it before the program's first instruction (`known_bug_an_invite_that_is_given_as_an_argument_is_never_public`).

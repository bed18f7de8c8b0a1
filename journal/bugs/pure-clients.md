# One member's pure clients took what was shared by key

The cause was the same throughout: a limit went by key, and a member can make any number of keys for pure clients.
These were known from reading the code. Each now has a test that failed before its fix, in a run with personal invites.

| what they did | how it showed | fix |
| --- | --- | --- |
| enrolled with a council | After 1,024, a new member was told that the list was full. | A leader enrols no pure client. |
| sent surveys, 3,000 at a time | 13 of another member's 30 were refused. Saves wait in the same places. | A leader has more places than [the net lets calls in](waiting-handlers.md). |
| "remembered" a save in an audit after a recovery | All 12 parts were reported as having lost a save. None waited. | A leader takes no audit from one. |
| called an expert, 24 of them | Another member had 4 of 20 calls answered. | Admission goes by member. |
| took tickets, each within its share | Another member's ticket expired at once. | So do the shares of tickets. |
| called themselves DHT servers | They entered routing tables. | A pure client is a guest whatever it says. |
| asked for relays, 70 of them | A host behind a router got none. | A member has at most four of a relay's 64 places. |

The tests are in `custody/tests/hostile/guests.rs`, `node/tests/peers/pure_clients.rs` and `relays.rs`.

**Cost.** A member's node and its Python trainers have one share of a busy host between them.

**Its limit.** In an open run each key is a member. And a member can still have a false loss reported in its own name, since a save that one member remembers can't be ruled out.
Nothing is lost by it, and no part waits. That is `known_bug_a_member_cannot_have_a_loss_reported_after_a_recovery`, and the leader's log now names the member.
We tried wanting a second witness. That test then passed, but `a_loss_is_reported_after_a_recovery_although_only_one_member_remembers_the_save` failed: when one voter alone
returned from a council that had been cut off, its confirmed saves were lost in silence. Such a voter has no signature to show, so we undid it. [Signed memories](one-members-memory.md#signed-memories-an-attempt-that-failed) failed the same test.

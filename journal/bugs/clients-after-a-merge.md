# Clients of a second council took the true owners for impostors

**How it showed.** On real processes, after a [second council](second-council.md) had given way, a client that had used it got
`Unavailable` from four experts for the last minute of the run. Newcomers that had first met one of its owners reached no expert in 20 s.

**Cause.** A client gives its chain up once enough members have shown the other, and it counted only the hosts that it happened to call.
Those before the last were left out for 60 s, as impostors are. A client that called one expert never met enough.

**Fix.** A client that is shown a chain to which its own may give way asks that chain's signers, and forgives every host when it has given way
(`rivals.rs` in the `client` crate).

**Cost.** During a split, a client makes up to two small calls to each of the other half's signers, whenever it refuses one of its owners.

**Test.** `clients_that_have_used_a_second_council_reach_the_true_owners_after_the_merge`, which failed before.

## While they stay split

A client gives way by the members' rule, so it stays with a second council [that they stay with](second-council.md): `known_bug_a_client_follows_the_first_council_while_two_stay_split`.
We tried making two witnesses enough for a client, and undid it: the test failed as before. No rule can pass it while versions never fall, since the client has shown the second council's, and the first one's are lower until a merge.
It could only refuse both halves. But the story is also that of three members who return from a forgotten trial, and they would then stop every client of a run of eleven.

## A client left the first council

**How it showed.** The founder's clock had been a day ahead, so the true chain bore the later date and the halves stayed split. A client of the true council then went over to the second, and was given its weights.

**Cause.** Members ask their own signers before they believe a witness, and a client didn't.

**Fix.** It asks them too. `a_client_stays_with_the_first_council_although_its_founders_clock_was_a_day_ahead` failed before.

**Cost.** Up to two small calls to each of its own signers during a split. If some of those are gone, a client joins the first council up to 8 s later.

**Tried against it,** by reading only. A second refusal from a host makes the client forget that host's date. If it comes while the other witnesses are still being asked, the client may give way only at its next try, a minute later.

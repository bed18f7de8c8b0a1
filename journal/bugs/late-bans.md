# A client never learned of a later ban

**How it showed.** Ten minutes after a ban, a client that had connected before it still talked to the banned key.

**Cause.** A pure client is never called, so no gossip reached it. It had the orders of the moment when it connected.

**Fix.** It asks a member every 30 s for the orders that it lacks.

**Test.** `a_client_that_connected_before_a_ban_refuses_the_banned_key`, which failed before and passes now.

**Cost.** One small call every 30 s.

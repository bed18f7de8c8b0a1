# Repair waited behind ordinary saves on a slow link

**How it showed.** With twenty experts a node, two copies took minutes to become three, and work went unsaved for 1,714 s
with nothing in `status`.

**Cause.** A repair was a whole new save to every holder, and had no priority.

**Fix.** It sends one copy of the saved checkpoint to one new holder, and has the link to itself. `status` names a part
that has been short of copies for a minute, or unsaved for three.

**Not changed.** Ordinary saves still take at most a quarter of a node's time, so such a host's work can stay unsaved for
about four times as long as one round of saves takes its link. Only an owner repairs, so repair still waits for a failover.

**Test.** `on_a_slow_link_repair_goes_ahead_of_ordinary_saves`.

**Cost.** What an ordinary batch had sent when it was broken off is sent again.

# One member's timestamps put every host to sleep

**How it showed.** A new pure client each second, with a fast clock, left 0 of 48 calls and 1 of 8 joins succeeding.

**Cause.** A timestamp that jumps tells a node that it has slept, and it then trusts no lease or record. Each key was
believed four times, and keys are free.

**Fix.** Four alarms in five minutes are believed at once, from all peers together. Any further one is believed after 3 s,
unless another peer's timestamp has shown meanwhile that this node's clock kept time. That needs no notion of a member,
so it doesn't rest on personal invites. Ignoring pure clients was no option: the DHT takes their messages as proof of being awake.

**Tests.** `one_members_timestamps_put_no_host_to_sleep` is the original case, and passes.
`a_sleep_is_still_noticed_after_a_liar_has_used_up_the_alarms` has the other side.

**Cost.** After four alarms, a sleep in which every clock stood still is noticed up to 4 s late, and a liar can then hide
one. A liar can still cause four short interruptions in five minutes.

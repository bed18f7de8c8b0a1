# One member's timestamps put every host to sleep

**How it showed.** A new pure client each second, with a fast clock, left 0 of 48 calls and 1 of 8 joins succeeding.

**Cause.** A timestamp that jumps tells a node that it has slept, and it then trusts no lease or record. Each key was
believed four times, and keys are free.

**Fix.** Four alarms in five minutes are believed at once, from all peers together. Any further one is believed after 3 s,
unless another peer's timestamp has shown meanwhile that this node's clock kept time. That needs no notion of a member,
so it doesn't rest on personal invites. Ignoring pure clients was no option: the DHT takes their messages as proof of being awake.

**Tests.** `one_members_timestamps_put_no_host_to_sleep` is the original case, and passes.
`a_sleep_is_still_noticed_after_a_liar_has_used_up_the_alarms` has the other side.

**Cost.** After four alarms, a sleep in which every clock stood still is noticed up to 4 s late. A liar can still cause four short interruptions in five minutes.

## A liar could then hide a sleep

One contradiction refuted an alarm, however many had raised it, and even a stranger's first message counted as one. Now a first message shows nothing, and with personal invites it takes as many members
to refute an alarm as have raised one in the last 15 s. `one_member_hides_no_sleep` failed before. **Cost:** two lying members can interrupt a node that hears only one honest member in 3 s.

**In an open run this can't be mended.** The node sees some keys whose clocks jumped and some whose clocks didn't. Either it slept and the second lot are one person's, or it didn't and the
first lot are. We considered believing only keys that were known for longer, but a node forgets all clocks when it wakes, and the liar would be the first to be known again. Believing the alarm lets
one person stop every host, and doubting it only lets records and leases run up to 26 s too long, on which no safety rests. So one contradiction is still enough there.
`known_bug_one_persons_keys_hide_no_sleep_in_an_open_run` shows it. [`lookup` is not misled](bug-lookups-left-out-live-hosts.md) if any honest peer's timestamp reaches the client.

**Tried against it.** The cost of two liars is real: `known_bug_two_members_raise_no_false_alarm_at_a_node_that_hears_one_honest_member`. Two alarms and one denial are also what
a true sleep with one liar looks like, so to doubt them would let one member hide it again.

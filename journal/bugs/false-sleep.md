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
to refute an alarm as have raised one in the last 15 s. `one_member_hides_no_sleep` failed before. That let two lying members interrupt a node that hears only one honest member.

## Two liars, and an open run

We had argued that neither could be mended, since one round of alarms and denials looks the same whoever is lying. Two things do tell them apart.

- **An honest peer raises one alarm for each sleep.** So a member that has raised four in five minutes no longer counts against those who contradict it. Its alarm is still believed if nobody does.
- **Keys are free, but addresses are not.** In an open run, peers are counted by the IPv4 address or IPv6 /48 at which they have [proved to be](reflection.md#a-forged-address). A relayed peer can raise or contradict an alarm, but adds to neither count.
  Since one person may have many addresses, only four contradicted alarms in five minutes are believed in this way. After that one contradiction is enough, as before.

**Tests.** `two_members_raise_no_false_alarm_at_a_node_that_hears_one_honest_member` and `one_persons_keys_hide_no_sleep_in_an_open_run` had been expected to fail. `two_members_that_begin_their_false_alarms_together_are_soon_ignored` failed before too.
`one_person_with_many_addresses_interrupts_a_node_only_a_few_times` guards the other side.

**Cost.** Two liars, or in an open run two addresses, can add four short interruptions in five minutes to the four that any peer can cause. A node whose clocks stand still over four times in five minutes can have the later sleeps hidden by one liar: `known_bug_one_member_hides_none_of_many_sleeps`.

**Its limit.** A person with as many addresses as the node hears honest peers still hides a sleep: `known_bug_one_person_with_many_addresses_hides_no_sleep`. With that, the two sides differ in nothing that the node can see, and personal invites are the remedy.
Records and leases then run up to 26 s too long, on which no safety rests. [`lookup` is not misled](lookups-left-out-live-hosts.md) if any honest peer's timestamp reaches the client.

**Tried against it,** by reading, for honest members that share an address. An open run used to count all its peers as one, so they have no less say than they had. On real processes, 98 nodes of an open run on one address formed a swarm and hosted every part.

**Two attempts that failed.**

- We let a member that has raised four alarms keep half of its say. The test of many sleeps then passed. But three lying members went on interrupting a node that hears one honest member, 8 times in the last 40 s of
  `three_members_do_not_go_on_interrupting_a_node_that_hears_one_honest_member`, which passes without it. Three honest peers and one denier send just what three liars and one honest peer do, so a rule must give up one of the two cases.
  We gave up the one that needs a node's clocks to stand still five times in five minutes.
- We let an alarm win a tie. The test of many addresses then passed, with its three against three. That only raises the price by one address, and lets one liar outvote one honest peer, so we didn't keep it.

## False alarms from honest peers, and leases during a doubt

**Who found them.** A reading of the project's records. In [the sweep of seeds](../two-thousand-seeds-of-rc3.md), dead hosts were listed for 38 s.

**Causes.** After a sleep each peer's clock is read anew, from one message. If a partition had held that up, the peer's next message seemed to jump, and used up one of the four alarms.
A true sleep was then doubted for 3 s. Meanwhile the DHT took the very message that had raised the alarm as proof of being awake, and passed old leases on as young.

**Fixes.** A node remembers for how long its clock has stood still. A jump from a fresh reading that shows no more than that is not believed at once, and uses up no alarm.
It still stands if nobody contradicts it, since a liar may have made the earlier sleep up. A peer whose alarm has been acted on may contradict the next one.
While any alarm is undecided, no message extends the DHT's proof of being awake, so a server passes on no lease but its own.

**Tests.** `messages_held_up_by_a_partition_raise_no_false_alarm_after_a_sleep` and `a_fifth_sleep_does_not_lengthen_a_lease` had been expected to fail. Neither case was run on real processes.

**Cost.** A server's listing waits until a doubted alarm is decided, which usually takes one honest message. A node that hears only the peers whose messages were held up still believes their alarm, 3 s later.

**A third attempt at many sleeps failed.** We had the DHT end every lease at any alarm, believed or not, so that no denier could lengthen one. One member's false timestamps then made 12 of 48 calls fail in
`one_members_timestamps_put_no_host_to_sleep`. That needs no sleep at all, so we didn't keep it.

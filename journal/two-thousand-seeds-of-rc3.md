# Two thousand seeds of 1.0.0-rc.3

`lab sim --seeds 55000000..55002000` ran on a release build of `8daf1863`. No seed had been used before. The code was frozen, so
nothing here is fixed, and no judge was changed.

**1,991 passed and 9 failed.** Each failure is traced below. None broke promise 1, 3 or 4.
Of those that passed, 146 were let off: 84 met a known issue with a liar, 64 needed the organiser to give up a part or a council whose members had gone for good, and two of those did both.

| seed | what failed | cause | kind |
| --- | --- | --- | --- |
| 55000275 | **Promise 2:** two versions of a shard each name two sets of weights. | Its hostile owner saved noise that was within the holders' bound. | known issue |
| 55000553 | **Promise 5:** dead hosts were listed for 38 s. | A node that had slept doubted it for 3.6 s, and passed old records on. | **two new bugs** |
| 55000792 | Saving stopped, with no loss. | Six members were left of ten, and a restart needs seven. | known issue |
| 55000856 | One council stopped, with no loss. | Two of its three witnesses returned with old disks, where the bound is one. | the simulator's fault |
| 55000780, 55001211 | One council stayed stopped after `order give-up --all`. | The order was given through the hostile member. | the simulator's fault |
| 55000274, 55001185, 55001626 | Work stayed unsaved for over 85 s. | A restart waited a minute for an absent witness. | known issue |

Times are seconds since training began, and hosts are numbered as in `hosts.json`.

## 55000275: noise within the bound

Host 0, the founder, has the attack `wreck` from 4.3 s. It serves true weights, and saves noise of 30 times their size under the same version.
Both forked versions of `trunk.9` are in its epochs. The second was confirmed as saved at 157 s, and the heir went on from it. No honest owner forked.

By its place and size that shard is the head's bias, which begins at zero and has a high learning rate. Both times it was only two steps old, so 30 times its size was
still 0.78 and 0.87 of the holders' bound. The liar's saves of other parts went up to 2,764 times as far as theirs allowed, and it was named at 155 s.
The saved model ended at 8.38 bits per byte, which is worse than guessing. We didn't find out how much of that the noise caused.

The known issues have this twice: an owner can spoil a part within the bound, and a shard's owner can save other weights than it serves.
The simulator sets a liar's own forks aside for three other attacks, but not for `wreck`, whose noise it expects holders to refuse. We left it that strict.

## 55000553: false alarms, and then a doubted one

A node whose clocks all stood still learns of it when a peer's timestamp jumps. It believes four such alarms in five minutes at once, and
[further ones only after 3 s](bugs/false-sleep.md). We replayed the seed with a log line for each timestamp and each listing, and the same history digest.

| time | host 2 |
| --- | --- |
| 8.9 to 13.8 | It sleeps with its clocks frozen, and rightly believes the first alarm. |
| 9.1 to 24.6 | What hosts 0, 6 and 8 send is lost. |
| 25.0 to 25.6 | It believes **three false alarms**, one from each of them. |
| 71.2 to 87.5 | It sleeps again. Four hosts die at 73.7 s. |
| 87.5 | It doubts the fifth alarm, and lists the dead host 1 with 25.5 s of its lease left. |
| 89.0 | Host 3 reads that listing, and passes it on. |
| 91.1 | It believes the alarm, and drops its records. The probes list the dead until 112 s. |

**The false alarms.** After a sleep, a node takes its next message from each peer as a new reading of that peer's clock. Host 0's had been held up for
about 11 s, and the one behind it was stamped 4.4 s later, which looked like a jump.
`messages_held_up_by_a_partition_raise_no_false_alarm_after_a_sleep` forces this. With a call every 4 s, its story raised a false alarm on 16 runs of 16 at round trips
of 100 and 400 ms, and on none without the sleep. It raised none with a call every second, or at 1,000 ms, and we didn't find out why.

**The doubted one.** While an alarm is in doubt, the DHT still vouches for its leases. We had counted that wait's cost as 4 s, but a lease that is copied in
that time lives for up to 26 s. `a_fifth_sleep_does_not_lengthen_a_lease` forces this. Its assertion holds after no earlier sleep or one, and fails after four.

The probes use `Client::listed`, by which calls are routed, so calls go to a dead host and fail. By our reading `lookup` is not misled, since it asks each host itself.

Neither fix has been tried: a new reading could be checked by a round trip, and a server could vouch for nothing while it doubts an alarm. The second would give a liar a way to mute a server.

## 55000792: six left of ten

Four of ten members die for good at 16 s. The list of witnesses keeps its floor of ten, and the six go on saving. In the sequel four of those restart together, so the council must restart.
Replayed with a line for each canvass, it ends with ten witnesses, the four dead absent, and one more needed. A sequel allows no order, so the seed fails.

This is `known_bug_six_members_that_are_left_of_eleven_restart_after_a_blackout`. It shows that four deaths of ten are enough, and that it takes no whole blackout.

## 55000856: two old disks among three witnesses

Two of six members are away for a quarter of an hour, and a liar is removed, which leaves council 1 with hosts 2, 3 and 4. Host 2 is killed at 911 s. The other two elect a leader, and
begin to add host 5 again. At 917 s both are killed, and they return with disks that are a minute old.

Host 5 has signed the mark of entry 265, and no candidate can get a state beyond 263. So the council waits for a log, as it should, and only `order give-up --all` would end that.
Host 5 is the liar, but that mark is from the term in which host 3 led.

The simulator lets two nodes forget however short the list is, which is beyond the design's bound. Its organiser gave no order, since nobody was gone.

Milder faults would hide what old disks can do, so we kept them. The organiser now gives the order if two of three witnesses have forgotten and the council waits, and the seed says that it needed it.
That excuses no loss of a save that a running member has. `two_of_three_witnesses_forget_and_the_organiser_ends_the_wait_with_no_loss` failed without the order. It replaces a test that asked for the milder faults.

## 55000780: an order given through the liar

Four of 11 members are gone for good, and both councils get `order give-up --all`. The simulator gives it through the first running node that reports the outage. That is host 0, which has the attack `coup`.
As the founder of a new generation it signs alone. Within a second it had certified itself for era 262,144 of council 0, and every member believed that. No replica of that council ran again.
Council 1, which it doesn't attack, got its voters and owners back. In 55001211 the same attack took the same era, in one council of three.

The design [assumes](../docs/internals/custody.md#what-we-assume) that a founder that is the only voter doesn't lie. `known_bug_the_organiser_gives_no_council_to_a_liar` shows the simulator's choice.

## 55000274: a restart that waits for an absent witness

Seven of 12 members are killed at 83.5 s and return between 105 and 128 s. Host 6, a witness, is cut off from 90 s for 13 minutes.
While a witness is absent, a restart waits until the third youngest has run for 61 s. That one started at 119.5 s, so the wait ended at 180.5 s.
The councils restarted at 189.7, 190.7 and 198.0 s, and the step of 110.9 s was saved at 199.4 s. Nothing was lost.

This is `known_bug_work_is_saved_within_85_s_though_a_restart_misses_a_witness_that_has_gone`. Two more seeds met it in their sequels. In 55001185 two witnesses of ten were dead and five
restarted, and in 55001626 one was dead and seven restarted. Both times the councils restarted 79 s later.

**Not traced:** the 9 to 18 s that followed the minute. They fit the waits for an election and for an earlier candidate, which are 8 s each, but we didn't log those.

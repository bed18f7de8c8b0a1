# A crowd never got in through a slow founder

**Who found it.** [A run of 4,000 members](../four-thousand-members.md#two-crowds-by-themselves).

**How it showed.** Of 250 newcomers that began within 5 s, through a founder on 0.3 Mbps, 16 had joined after 150 s.

**Cause.** Their first packets alone were many times the founder's link. It answered each that got through with kilobytes, which were lost and sent again. Those who had joined could have let the rest in, but the rest had only the founder's address.

**Fix** (`net/src/transport/referrals.rs`). A newcomer's handshake says that any member will do. A node that has 16 unfinished handshakes answers it with one short packet, which names an open member that it hears.
The newcomer joins through that one. If that fails in any way, it goes back to the invite's addresses, and its DHT goes on trying those in any case.

**Test.** `most_of_a_crowd_join_through_a_slow_founder_within_100_s`. That is far from promise 5, but a referral can be had only through the founder's link.

**Still open.** All 250 once joined within 150 s, but after other changes the last took 171 s: `known_bug_a_crowd_joins_through_a_slow_founder_in_the_end`.
We tried referring newcomers for a minute after the crowd. Only 226 then joined in that time.

The change that asks for another referral after 2.5 s was a suspect. But keeping the first referral meanwhile changed none of the times that we compared, on two seeds, and the 150 s were luck: on the second seed only 232 join by then.
We traced the last newcomer. Seventeen dials in a row had no answer, while the founder still had about 135 unfinished handshakes. Those can only be from members who had joined, and whose dials are not referred.

| joined within 150 s | seed 1 | seed 2 |
| --- | --- | --- |
| as it is, on two builds | 249 | 226 to 232 |
| the founder also refers while its uplink is full | 249 | 232 |
| a referred newcomer's DHT forgets the founder's address | 250 | 232 |
| a newcomer dials afresh every 4 s, and not 8 | 246 | 247 |

None was kept. A cure must make members dial a founder less often while it doesn't answer.

**Cost.** In a crowd, a join takes a round trip more, and 2.5 s more if the member has just died. The tester of this fix found that waiting 8 s for it made a tenth of the joins late: `a_crowd_that_is_referred_to_a_member_that_has_just_died_joins_in_time`. A newcomer may first hear of the run's orders from a member that its invite doesn't name, and anyone who knows the run's secret can bring that about by
leaving 16 handshakes unfinished. The run file is checked against the invite as before. The wire has a new packet and a new flag.

[Earlier attempts](late-joins-and-floods.md#more-attempts-that-failed) limited the founder's handshakes and slowed the newcomers' repeats.

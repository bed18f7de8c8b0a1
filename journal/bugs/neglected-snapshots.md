# A leader that took no snapshots had the last complete one dropped

**How it showed.** We set out to show that holes in new snapshots leave the organiser the last complete one. In a run of two councils they didn't. One
leader took none, and said that it had nothing of the old one either. The other council then dropped its share, and no snapshot was complete.
A replica also seconded the end of that share when its own leader asked.

**Cause.** A council took another's leader's word for what that one had filled. And a replica that seconded an expiry looked only at its own council.

**Fix.** Two replicas of each other council are asked, and a doubt keeps the snapshot. The replica that seconds an expiry asks them too.

`snapshots` also checked only the newest complete snapshot with its holders, so a leader could call older ones complete. It now checks each.

**Tests.** In `hostile/neglect.rs`. These failed without their fixes: `a_leader_that_takes_no_snapshots_cannot_have_another_council_drop_the_last_complete_one`,
which goes on to remove the leader and roll back, `no_replica_seconds_the_end_of_the_last_snapshot_that_every_council_has_filled` and
`a_leader_cannot_overstate_the_copies_of_an_older_snapshot`.

**Cost.** For an expiry, a second replica makes about four calls to each other council. `snapshots` calls up to about 256 holders for each complete snapshot, three at a time.
In a swarm with more members that is still a sample, in which one lost part is seldom found: `known_bug_a_leader_cannot_hide_one_lost_part_of_a_snapshot_in_a_large_swarm`. We tried asking all holders, and that test then
passed. In a simulated swarm of 500, the first 257 took 8 s, and all of them 9 s more, with the right answer. At that rate 4,000 would take two minutes for each snapshot, and as many connections from the organiser's home. We
could not run that size, and every honest run would pay it, so we undid it. `export --snapshot` fetches every part, and so does show it.

## The holes themselves

Full disks look just like such a leader, so it can't be accused. But it can be [replaced](neglected-parts.md). A voter that has room for a copy stands for election when
a snapshot has been due for three minutes and not begun, or has lacked a part for that long whose holders answer (`replica/untaken.rs`). That leaves the next leader time to finish.

`a_snapshot_is_taken_although_its_leader_neglects_it` failed before, and `an_honest_leader_stays_though_a_snapshot_has_no_room_or_a_parts_holders_are_away` guards the other side.
An honest leader that needs over three minutes may cost an election, two an hour at most. A liar can still spoil a snapshot by declaring a doubt, as an honest leader
must after a blackout: `known_bug_a_leader_cannot_spoil_a_snapshot_by_declaring_a_doubt`. `snapshots` shows that, and the last complete one stays, so it costs no data and no right answer.

**Tried against it.** A leader that never dated its review stopped all snapshots and stayed, since none was then due. And it could put off the run's last for ever. Followers now stand against
both, the second after the day for which any owner can delay it. `snapshots_go_on_although_a_leader_never_dates_its_review` and
`a_leader_puts_off_the_last_snapshot_for_no_longer_than_an_owner_can` failed before.

We found no needless election. Ten members with 24 parts of 2 MB had every part taken within 30 s on 10 Mbps, and within 90 s on 2 Mbps, also with six full disks. That is half of what followers allow.
On 2 Mbps the lead did pass on, but within the first minute, so not by this rule.

Nobody watched whether a leader made more copies. [Voters now make them](unrepaired-snapshots.md).

## A chain that is too long

A leader can add a certificate to a long chain every 20 minutes, and [two more](a-leaders-last-acts.md) for each signer that vanishes. A signer can't
tell it from an honest leader whose former signers have all been replaced, and a stricter limit [has stalled honest councils](a-leaders-last-acts.md). A cap
on the length would stop the council just as the limit on a call does.

A reading of the project's records listed that again. The pause now rises with the square of the length, so two months add about 200 certificates, and a call of 13 signers each is
full after 60 years: `a_leader_cannot_make_the_chain_too_long_to_send_in_two_months`. A signer that has vanished still excuses growth at once. The cost falls on an honest council with a long chain whose
dropped signers all still run: at 100 certificates it may wait three hours to add a replica, and at 365 two days.

What had never been tried is whether the organiser gets out of it. With a chain of over 1 MB and the leader gone, `order recover` and a rollback brought every part
back, and saving went on: `a_recovery_and_a_rollback_follow_a_leader_that_has_made_the_chain_too_long_to_send`.

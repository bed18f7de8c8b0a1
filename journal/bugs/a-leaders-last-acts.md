# Six more ways in which a leader could outlast its ban

These were found by attacking [the](beyond-a-rollback.md) [fixes](forged-snapshots.md). The tests are in
`hostile/last_acts.rs`. Each attack was seen to work before its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| No rollback brought one part back. | The leader told an honest owner that its part had been through rollback 2^64 - 1. The owner vouched for a checkpoint with that label, and the leader adopted it in a review. | An owner puts no number in a label that the organiser has not ordered. | `a_leader_cannot_have_an_honest_owner_vouch_for_a_rollback_that_was_never_ordered` |
| In a swarm of sixteen, the leader got the signature with which it signs alone. By reading, it could then rewrite the catalog and have holders drop every snapshot. | It shrank the council to three, and any voter of three that was leaving gave that signature. | The leaver first asks its peers, and refuses if two could take its place. An honest leader keeps it until one has. | `a_leader_that_shrinks_the_council_of_a_large_swarm_does_not_come_to_sign_alone` |
| No rollback brought any part back. | The leader named holders that don't exist and declared a doubt. A review waits for a part's holders, and a rollback waits for the review. | After a minute, a part that is ordered back stops waiting, unless some member has a save from after that order. | `a_rollback_ends_although_a_leader_has_named_holders_that_do_not_exist_and_declared_a_doubt` |
| Only `order recover` let the run go on, and an honest member was accused meanwhile. | A Raft snapshot that nobody could judge left every part at the last epoch. | Such a snapshot must have possible epochs, rollbacks and parts. | `no_voter_takes_on_trust_a_raft_snapshot_after_which_nothing_could_be_saved` |
| A snapshot that was ordered now would have borne an id of 50 minutes ago. | The organiser took the leader's date. | Its own calendar overrules that, if most of its peers' agree. | `a_leader_cannot_give_an_ordered_snapshot_a_false_date` |
| On one seed of four, nothing went back in two minutes after a leader had used up the leaps and six voters had restarted. | By reading: followers had one allowance of leaps for all leaders, so they refused the next one's doubt. | Each leader has its own. | `a_rollback_follows_a_leader_that_has_used_up_the_leaps_and_run_up_the_epochs` |

Our first fix of the second row had a hole, found by reading: the leader could ask that everybody sign alone, so that
nobody was left to take the leaver's place. A leaver now allows two at most.

**What held.** A rollback alone followed a leader whose Raft snapshot forgot every save, and one that had appended 400 certificates. A council of three went on when a
voter came back from half an hour's partition just as another died. So did councils of five and seven, but those
had shrunk by then, so we never reached the case in which only the leader knows the catalog. By reading, that one stalls.

**Cost.** One new call, which only a voter that leaves a council of three makes. That voter stays until its successor
votes, if there is one.

**Five more,** first found by reading. Each test failed before its fix.

| the attack | fix | test |
| --- | --- | --- |
| In a swarm of four, a leader came to sign alone when a voter left. | The leaver refuses if even one member could take its place. A false yes only keeps it a voter until it goes. | `a_leader_that_shrinks_a_council_of_four_does_not_come_to_sign_alone` |
| Twenty appended certificates took the chain from 1 KB to 13 KB, and a call holds 1 MB. | Followers take that command only from a sole signer. A leader could also lengthen the chain by having newcomers sign, so beyond 32 certificates they let it gain one in 20 minutes. | `a_leader_cannot_lengthen_the_chain_with_certificates_that_could_replace_the_last` |
| Told a low rollback number, an owner labelled its saves as from before the rollback, which a census would obey again. | A label's number is never below that of the save before. | `a_leader_cannot_have_an_honest_owner_label_its_saves_as_from_before_a_rollback` |
| A snapshot was listed as complete on five peers, though its holders no longer had a part. | `snapshots` and `order snapshot` ask the holders of the newest complete one. Holes were never hidden, since a second replica confirms the count of parts. | `a_leader_cannot_overstate_the_copies_of_a_snapshot` |
| A signer's false revision kept a restarted founder from campaigning, even after its ban. | Its word ends with the ban. Until then it can't be told from the truth. | `a_signer_that_holds_back_a_restarted_council_does_so_only_until_it_is_banned` |

`snapshots` and `order snapshot` now call up to about 256 holders. In a council with more, what they check is a sample. An honest council with
a long chain, most of whose replicas have just changed or restarted, may wait 20 minutes to change its signers again, unless some have vanished.

**What is left.** When a member leaves a swarm of three, the other two each sign alone. We could have them sign together, but
that only moves the step to when the next one leaves: the last member of a swarm must go on by itself, and nobody is there to check it.

`scripts/rollback-drill.py` passed with the first five fixes, on 14 processes with 12 kills.

**Tried against the five.** The limit on a long chain stalled an honest council. A leader that is newer than the last certificate but one must
lengthen the chain, so when leaders kept dying, the sixteenth was not replaced in 90 s. A signer now also allows growth if one of those who were
dropped since that certificate doesn't answer it in 4 s, which no leader can bring about. It costs those calls and that wait, and on a slow link a live
one may be taken for gone. The tests are `a_council_with_a_long_chain_replaces_voters_that_die_in_quick_succession`, which failed before, and
`a_leader_cannot_have_a_newcomer_lengthen_a_long_chain_while_the_former_signers_run`. By a second reading, a dead signer excuses two certificates, since it is
in the last but one twice, and in an open run a leader can have its own keys vanish. So a chain can outgrow a call in less than ten days,
and [`order recover` mends that](neglected-snapshots.md#a-chain-that-is-too-long).

We had the member that leaves a swarm of three refuse to let anybody sign alone. The leader then didn't, but the leaver stayed a voter, took 60 s to go,
and one restart of either of the other two stopped the council until `order recover`. So we undid it, and
`the_two_that_remain_of_three_go_on_when_either_restarts` keeps that.

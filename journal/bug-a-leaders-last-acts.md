# Six more ways in which a leader could outlast its ban

These were found by attacking [the](bug-beyond-a-rollback.md) [fixes](bug-forged-snapshots.md). The tests are in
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

**What is left,** all by reading.

- In a swarm of four or fewer, a leader can still come to sign alone when a member leaves.
- A long enough chain of certificates no longer fits in a call, and the council then needs `order recover`. Our run with 2,600
  was too slow to finish.
- A leader can give owners a rollback number that is too low. After a census, the standing rollback is then obeyed again.
- A leader can still leave holes in snapshots, and overstate their copies.

`scripts/rollback-drill.py` passed with the first five fixes, on 14 processes with 12 kills.

# A second reading of custody

Custody was rewritten in three steps: [no restart on one disk](no-restart-on-one-disk.md), [snapshots named by their manifests](snapshots-by-hash.md)
and [witnesses](witnesses.md). A rewrite changes the tests that should judge it. So a model that wrote none of it compared the tests with those of 1.0.0-rc.2,
by the diff and not by the authors' lists, and then tried to break the new code. The verdicts are that model's.

## What broke

Each fault was found by reading, and then told as a story in `tests/stories/forks.rs`. Most of the stories were also run on 1.0.0-rc.2.

| what happens | result | on rc.2 | now |
| --- | --- | --- | --- |
| Three witnesses of nine return with empty disks, or without their records and logs | They promised like any other, and saves were passed over. | kept | At most two blank witnesses count. |
| A founder's early disk meets its first two members, with empty disks | A second history | none | The same. A disk from before the first save was [dealt with later](forgotten-saves.md). |
| Three old disks of nine, beside four members that lag but never restarted | No wait for latecomers, since that went by the candidate's uptime. The history forked. | kept | It goes by the witnesses' uptimes. |
| Three members restart every 40 s, after that fix | The wait never ended, though a quorum ran. | not run | It ends 61 s after the quorum was first there. |
| `export --from-folders` of five voters that their council has restarted without | Old saves passed for the last, with no warning. | can't arise | It also takes enough witnesses' records to rule out a restart. |
| `order recover` after seven disks of nine have gone back | Holders deleted the forgotten saves when they returned. | kept | A recovery branches lineages, as a restart does. |
| A rollback after a restart, with an owner that slept through a forgotten history | An epoch was begun twice. | not twice | A rollback's epoch leaps too. |
| Seven disks of nine go back by exactly one save | Its holders take it for an attempt that was cut short, and delete it. | kept | [Kept](forgotten-saves.md) by the holders that signed its mark. |

The leader also listed snapshots from its applied state. That now comes from the confirmed one, and has no story, since a second replica had to agree anyway.

**The lesson.** All but the export and the wait need more forgetful disks than we assume, so the model check is right, and no use here. The old code kept those saves
by mechanisms that the rewrite deleted together with their unit tests. A list of what each deleted mechanism guaranteed would have shown it sooner.

## What held

- Blackouts at 120 moments of a swarm's growth, at 16 moments of a change of witnesses, and at 26 moments of a restart, one after another. None lost a save or needed an order.
- `order give-up --all` beside a council that still runs. Its later saves are passed over, as ordered, and every copy of them is kept and reported.
- By reading only: heirs, certificates, holders' drops, seals, expiry and `leave` all take a second replica's confirmed state. A name is a hash of labels, so it can't give other weights.

Two guesses were wrong. A founder that dies between naming its first witnesses and its first mark seemed unable to take its confirmation, but a sweep in steps of 40 ms found no such moment.
And the first story of `give-up --all` seemed to show deleted saves, but the old council had only saved again after the partition ended.

## The tests

No seed was changed, and no test is ignored or commented out.

| tests | verdict |
| --- | --- |
| A founder or a last voter with an old disk (`lone_founder`, `last_voters`, the node's `foundings`) | Stricter. They keep their seeds and sizes, try to make a second council, and no longer tell the checker to excuse a split. |
| Merges, disowning, the organiser's note, memories in a census | Deleted with their mechanisms. The tests above try to make their set-up arise. A census or a recovery after a *mistaken* confirmation has no test. |
| Reviews (`old_logs`, `hostile/restart`) | As strict about saves. One now brings back all of a part's holders instead of one, since it asks for five copies. |
| Snapshots (`nights`, `keeping`, `stale_snapshots`, `hostile/manifests`) | As strict of the name as they were of the id. A bare id may now give other weights, and one story asserts that it does. |
| Raft's storms and its model check | Stricter on safety, since any number may forget. Progress is now asked only while a majority is sure, and the rest is the witnesses' model check. |
| `order recover` | Where it passed over saves, it must now lose none or lapse. One story grew from 30 to 36 members, to leave a quorum. |
| Stories of a census that still said `recover` | **They passed without reaching a census,** since `recover` now keeps the log. Five now give the council up, as they used to, and a sixth does both. They pass. |
| `voters_that_return_with_the_forgotten_entries_*`, `three_stale_voters_undo_no_save` | **They failed, and the first was loosened.** The system now waits a minute for latecomers, and the second is unchanged. The first asks for every save if the two return after 55 s, where they had come back about 20 s after an election. |
| `a_council_that_is_founded_anew_goes_on_warning_of_earlier_losses` | **Loosened.** It got four more members, and tests `recover`. It is restored, and a council that is given up keeps the warnings that the organiser's node knows of. |
| `saving_goes_on_when_most_members_die_at_once_*`, two stories of the last member, three of a founder's empty disk | They now assert a wait, which the design accepts. |
| Two stories that had a `lost` line for the saves of a council that was cut off | After `recover` they now assert that nothing is lost. After `give-up --all` no such line is written any more, and a new story asserts that the copies are kept and reported. |
| The simulator's judges | Stricter in two ways: no second council is allowed, and no minute for a review. Looser in two: a stall is excused while the witnesses lack a quorum, and the organiser's order is given on a member's account of the outage, checked against who is down. |

One new story was wrong. It asked a recovery to go on from the saves as they were before the order. But a mark was under way when the leader died, and three parts went on from
step 64 where the story had noted 57. The new leader had confirmed those saves. It now asks for the old generation's last confirmed save, and for no earlier one than it noted.

## The known issues that were to be closed

| group | tests | what became of them |
| --- | --- | --- |
| A1, one disk as a quorum | 8 | Seven have stories that find no second council. The saves that only newcomers to a second council hold have none, since there is no such council. |
| A2, recovery without a quorum | 4 | Three are plain tests of the same seed. The fourth was a unit test of the review, and its story now asserts the wait. |
| A3, snapshots by date | 4 | Plain tests of the same seeds. |
| B2, reviews part by part | 2 | Plain tests, which watch the owner for longer. |
| B3, a rollback's order | 1 | A plain test, and a second one of whole nodes. |
| C1, testimony | 7 | Six are closed: the liar shows a false mark or gives a retired command instead. A copy with claimed years of training is closed for `recover`, and **still open** after `give-up --all`. |
| C2, a sole signer | 1 | A plain test, with more assertions. |

Of B1, twelve leaders that die five seconds apart still stop a council of 24.

**Not checked.** The unit tests of the deleted review and fork rules were read by their names only. So were the assertions of `second_copies.rs`.

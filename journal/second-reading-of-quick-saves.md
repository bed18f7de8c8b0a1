# A second reading of quick saves

A model that wrote none of it read the work on [lanes](lanes-for-saves.md), [handovers](handovers-that-keep-learning.md), [cards](a-fast-members-card.md),
[thousands](a-thousand-hosts.md), [roles](who-hosts-and-who-trains.md) and chats. It looked for tests that had been loosened, and for ways to lose a save, answer wrongly,
break a stored folder or crash a node. It ran only the tests named under the first two headings.

## One crash

The library that reads parquet panics on some damaged columns of chats, and a panic ends the process. That had cost only an `init`. Once chats could be streamed, it would have
crashed every trainer that drew the shard, again after each restart. Of 1,500 single wrong bits in a small file of chats, 5 did it. In a file of plain text none did.

We can't check all that the library relies on, so a panic in reading a file is now that file's damage (`no_wrong_bit_in_a_shard_of_chats_is_worse_than_an_error`,
`a_file_that_upsets_its_reader_is_refused_as_damaged`). A length that makes the library run out of memory would still end the process. No wrong bit in the first test does that.

## One test that had failed once

`a_node_trains_on_its_card_within_its_limits_and_outlives_its_driver` kills the first driver that it finds. For a while a host of small experts started a second, which got no job, so its death went unseen.
That is the likely cause, and is mended. It has since passed three times of three, on a crowded machine.

## Tests that changed

| test | change | verdict |
| --- | --- | --- |
| `slow_experts_limit_the_full_size_rate_and_the_refusals_say_so` | Its ceiling doubled. | The old one was wrong, since calls have both of the scenario's cores. The floor and the quick run's bar doubled too. |
| `ten_councils_that_decide_at_once…` | Hosts of three groups are overwhelmed for 64 s. | As strict for two seeds, in which nothing may move. The third now waits a minute for its one move, by design. |
| `when_a_tenth_crash_groups_go_whole…` | The same. | It no longer promises evenness soon, by design. It forbids needless moves instead, and a new test bounds the wait at 17 minutes. |
| `saves_that_travel_along_chains_turn_to_a_spare…` | No longer a known bug. It watches two saves under way, and not two of one batch. | The same seed, fault and 20 s. Only one of the two is now sure to have just begun. |
| The round of turns | Its dearest case costs 150 s and not 50. | The owner's own third of that is the old figure. |
| Two stories of a deposed owner | It is cut off from all voters, and not only the leader. | Needed to have it deposed at all. They assert what they did. |
| The three that had been given an order | Each gains a neighbour with no order. | Stricter. |
| Six other known bugs: a rollback, credit, missed text, one unheard owner, and two of noise | Now expected to pass. | The same faults and limits, or stricter ones. |
| The simulator's last export | A loss no longer excuses a wreck. | Stricter. |
| The card's faults | Three jobs and not four, and 70 MB and not 69. | As strict. The check itself is [a little weaker](a-fast-members-card.md), which the guide now says. |
| `plan`'s cards | 60% double the rate, and not 50%. | The old forecast was wrong, and an exact check is added. |
| `plan` against real runs | Two runs of older code give way to the one that it is fitted to. | **Weaker.** No passing test has a run that the forecast wasn't fitted to, and it is 24% under the old run of 100. The run of 1,000 stays a known bug. |
| The outside judge of reports | Any gap between scores passes for a model of over a billion weights, or across a power cut. | **Weaker,** since such scores take longer than their interval. A gap can only make a run seem slower, and the last must now reach the run's end. |
| The outside `upgrade` story | From 1.0.0-rc.3, its floor is an export from just before the kill. | **Weaker** by the last seconds, whose saves that release's folders overstate. It has not been played since. |

## Left open

These were found by reading, and not shown by a test.

- Voters now vouch for a member to one leader an hour, however many are missed. So several owners that a second leader misses within that hour are deposed, which they were not before.
- Hosts stop training only if the others are 45% of the trainers. But hosts that have stopped are no trainers, so that guard then always holds. If the honest others leave, four liars can keep all hosts from coming back.
- A chat template now runs on members' nodes, with no bound on its time.

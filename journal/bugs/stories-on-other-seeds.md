# Nine stories that failed on other seeds

**How it showed.** Each passed on its own seed, and failed with another `HIVEMESH_STORY_SEED` or `HIVEMESH_SEED_SHIFT`. So any
change to the node could have turned it red.

| test | cause | fix |
| --- | --- | --- |
| `an_expert_that_comes_to_an_empty_host_still_steps` | The story's. Its heir was the node with the fewest parts, which had an expert on 4 seeds of 19. | It chooses among the nodes that have none. |
| `a_deposed_owner_is_not_expected_to_answer` | The story's, by reading; it didn't fail on 19 seeds. A newcomer records a miss when its last call ends, up to 12.6 s after it began, and the story ended at 11 s. | It waits for that line. |
| `a_node_whose_upload_falls_to_one_mbps_is_soon_rid_of_its_shards` | Its setup. A founder that was alone for the first placement took all 66 parts, and needed 75 s to pass 55 on, at an even pace. | Each node has room for 11 until the swarm has settled. But see below. |
| `records_follow_their_keys_when_a_crowd_triples_the_swarm` | [The node's.](partial-lookup.md) | Mended there. It passes at four shifts. |
| `a_run_ends_at_its_length_without_its_founder_and_can_be_extended_and_rolled_back` | Probably [the node's count](count-of-tokens.md), which dipped after a restart. The old failure was not traced. | Mended there. It passes at eight shifts. |
| `trainers_that_a_shards_owner_has_framed_find_it_out` | [The node's.](framed-members.md) | Mended there. It passes on seeds 2, 3, 10 and 12. |
| the test that one of only two trainers can't wreck the model | [It can.](needs-recomputing.md) | It is a known issue. |

**Three are still not true of every seed.** Each asks for a time that the node usually keeps and doesn't promise. We left
their limits as they are.

- `a_round_too_large_for_one_deadline_gets_through_when_the_trainer_asks_in_instalments` fails at 4 shifts of 12. The caller's link is not
  full: calls of 200 KB each way time out, six of the seven on round trips of over 850 ms. Without loss it fails at 3 shifts, and
  with round trips of at most 500 ms at 2. Such a call has no time for a resend, and fails explicitly, as promised.
- The node whose upload falls was rid of its shards after 22 to 30 s at 20 shifts, and after 38, 46 and 52 s at three. Its limit
  is 40. In the slowest, the shards went in two batches, each of which took over 20 s on its link of 1 Mbps. The collapse had broken off a save at three or four
  copies of six, so the handover sent whole checkpoints to the holders that it had missed. A slow link now hands over by deltas alone if those make three copies,
  and the heir makes the rest. At 24 shifts two were over the limit before, and none is now. At one, the set-up gives the node too few shards.
- `a_host_that_answers_with_noise_is_named_and_its_experts_go_to_others` passed on 40 seeds, the old one among them, in 71 to 108 s
  of its 120. Two trainers must each look twice, 45 s apart.

**Cost.** None: no limit, seed or assertion of these tests has changed.

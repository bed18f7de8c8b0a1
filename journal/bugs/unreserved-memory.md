# Large calls, logits and held-out text passed the memory limit

**Found by** the tester of hosts, trainers and progress, and by the tester who followed the others' leads, at the start of the round.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A call of 15,000 rows took hosts with a limit of 300 MB to 1,080. | It was computed whole, with buffers of its rows times the hidden units. | It is computed in pieces of a million activations. |
| With a vocabulary of 100,000, a trainer with a limit of 600 MB reached 780. | Memory was planned for one sequence's logits, and a step or a score has many. | A step reserves room for them, and a score takes fewer sequences at a time. |
| With 15 MB held out, a trainer with a limit of 300 MB reached 450. | It held all of the tokens several times over, to pick a few thousand. | They are read one at a time. |

**Tests.** `a_step_has_no_more_sequences_than_there_is_room_for_the_logits_of`, `a_large_vocabulary_is_scored_a_sequence_at_a_time` and
`tokens_that_are_read_one_at_a_time_give_the_sequences_of_the_whole_text`.

**The allocator.** The second trainer then still reached 595 MB, and the third 310. The rest was freed memory, which the allocator keeps for a second. Without that delay they reached 481 and 225, in one run each.
With a delay of 25 ms they reached 525 and 284. So the delay is 25 ms once a node has used half of its limit, and nothing from four fifths.
`freed_memory_goes_back_sooner_as_the_limit_comes_near` shows the memory with the delay and without. `a_trainer_scores_a_large_held_out_text_without_coming_near_its_limit` measures a node's peak, but passes with the delay too.

**The cost.** Smaller steps under a limit, where the vocabulary is large. With no delay, large buffers are faulted in afresh, and `tiny` trained at 3,400 tokens/s in place of 7,000.
At first that began at half of the limit, until the tester of this fix measured it. With 25 ms it trained at 5,500, on a busier machine.

## Many cores' threads

**Found by** a second run of the third case, which reached 307 MB.

**The cause** was not the text: with 1 MB held out it reached 314. Steps fill whatever the budget leaves, and the plan had nothing for threads, each of which keeps buffers of its own. With 25 threads the peak was 215 to 256 MB, and with 52 to 72, on 32 cores, 294 to 321.

**The fix.** Steps leave 8 MB for each core beyond two, up to three fifths of the budget. With 5 MB and two fifths it still reached 293, and now 239 to 265 in five runs. The held-out file, of 30 MB there, was also read whole with nothing reserved, both to score and for the page's sample. It is now read a piece at a time.

**Tests.** `steps_leave_room_for_the_threads_of_many_cores` and `tokens_are_picked_across_pieces_and_no_further_than_they_are_wanted`.

**The cost.** Smaller steps on many cores under a tight limit. The held-out text of several sources, at most about 1 MB, is read twice.

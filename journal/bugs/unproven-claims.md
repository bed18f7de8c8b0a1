# Claims that nobody can check

A reading of the project's records found these, and they are still open. For each we built the obvious rule, and saw its expected failure pass. We kept none.

| the bug | the rule that we tried | why it fails |
| --- | --- | --- |
| Two members name an honest one (`known_bug_two_members_name_nobody_by_their_word_alone`). | It takes three accusers. | Two honest members then name no liar, as `one_liar_names_nobody_and_fills_little_of_the_set` wants, and three liars do what two did. Evidence that a third member can check would mend it, and was not built. |
| One person's three keys make a point on an open run's curve (`known_bug_one_persons_keys_make_no_point_on_an_open_runs_curve`). | A point takes four scores. | Three honest scorers then make none, and a fourth key costs nothing. |
| A run at a private address is open (`known_bug_no_run_is_open_unless_its_organiser_asks_for_that`). | Only `--open` opens one. | It works, but `invite.txt` then admits nobody to a trial at home, which the guide promises and scripts rely on. |
| One person's addresses close an open node (`known_bug_one_person_with_many_addresses_closes_no_open_node`). | Strangers' missed dials don't count. | A router that really filters shows just the same, and `a_host_whose_router_filters_by_address_alone_stops_counting_as_open_until_that_changes` failed. |
| The only trainer takes a host's experts (`known_bug_the_only_trainer_cannot_take_a_hosts_experts`). | A host believes no lone trainer. | With one honest trainer, a host whose uplink fell to 0.3 Mbps then kept its experts, and a tenth of their rows were dropped. At eight other rates they moved all the same. That trainer sends the liar's very reports, and a lone trainer can ruin the model anyway. |
| A holder fetches its copy when challenged (`known_bug_a_holder_that_fetches_a_copy_only_when_it_is_challenged_is_replaced`). | It has one and a half round trips to answer. | An honest holder whose reads take a second was replaced too, and `a_holder_whose_disk_is_slow_is_not_replaced` failed. |
| A shard's owner answers no pulls for a minute (`known_bug_a_shards_owner_that_answers_no_pulls_stalls_its_shards_for_under_a_minute`). | Trainers complain after 20 s, and are heard 10 s later. | It passes only because the test's liar hands its shards over when asked. One that doesn't has 45 s more. Force can't come sooner: an honest owner whose uplink fell to 0.03 Mbps needed 40 s to part with its shard. |

## Shown, with no fix tried

The same reading found these. Each has an expected failure, on virtual time or in a unit test.

| the bug | what its test shows |
| --- | --- |
| A trainer misstates a fair load (`known_bug_one_trainer_that_misstates_the_fair_load_does_not_move_a_bias`). | A host sums what trainers say would be fair. One of four that says a thousand times the truth moved a bias to 2.9 in a minute. With true loads it stays within 0.1. |
| A leader delays saves (`known_bug_a_leader_that_keeps_delaying_saves_is_accused_or_replaced`). | Owners accuse it only after two minutes on end. It recorded nothing for 90 s, four times over, and still led. |
| A leader takes a part (`known_bug_a_leader_cannot_take_a_part_from_a_sound_owner`). | Followers take its grant of a sound owner's part to another member, and nobody asks the owner. |
| A far host answers no rows (`known_bug_a_far_host_that_never_answers_holds_steps_up_no_more_than_a_near_one`). | Steps took 0.78 s with it a second away, and 0.28 s with it near. Two rules go by distance alone: the round's least wait, and the delay of messages to near hosts. With distance ignored in sending and waiting, steps took 0.26 s, but honest far hosts need that wait. |
| A relay makes a false offer (`known_bug_a_relay_that_passes_nothing_on_is_left_whatever_it_offers`). | One that offered nothing was not chosen. One that offered the most was still a relay after two minutes, though it dropped all that it was given. |
| Three trainers blame a host (`known_bug_three_trainers_of_seven_cannot_take_a_hosts_rows`). | A host leaves out two reports, however many there are. Beside four true ones, the third false one makes 27% of its rows seem dropped, where 10% can cost it experts. The test has the host's count only, and no council. |
| Two peers report a false address (`known_bug_two_peers_of_eight_cannot_give_a_node_a_false_address`). | Any two reports that agree are believed, so the node advertised it though six peers saw the true one. We didn't measure for how long. |

# Claims that nobody can check

A reading of the project's records found these, and they are still open. For each we built the obvious rule, and saw its expected failure pass. We kept none.

| the bug | the rule that we tried | why it fails |
| --- | --- | --- |
| Two members name an honest one (`known_bug_two_members_name_nobody_by_their_word_alone`). | It takes three accusers. | Two honest members then name no liar, as `one_liar_names_nobody_and_fills_little_of_the_set` wants, and three liars do what two did. Evidence that a third member can check would mend it, and was not built. |
| One person's three keys make a point on an open run's curve (`known_bug_one_persons_keys_make_no_point_on_an_open_runs_curve`). | A point takes four scores. | Three honest scorers then make none, and a fourth key costs nothing. |
| A run at a private address is open (`known_bug_no_run_is_open_unless_its_organiser_asks_for_that`). | Only `--open` opens one. | It works, but `invite.txt` then admits nobody to a trial at home, which the guide promises and scripts rely on. |
| One person's addresses close an open node (`known_bug_one_person_with_many_addresses_closes_no_open_node`). | Strangers' missed dials don't count. | A router that really filters shows just the same, and `a_host_whose_router_filters_by_address_alone_stops_counting_as_open_until_that_changes` failed. |
| The only trainer takes a host's experts (`known_bug_the_only_trainer_cannot_take_a_hosts_experts`). | A host believes no lone trainer. | By our reading, a slow host in a run with one trainer then keeps experts that learn nothing. That trainer sends the same reports. |
| A holder fetches its copy when challenged (`known_bug_a_holder_that_fetches_a_copy_only_when_it_is_challenged_is_replaced`). | It has one and a half round trips to answer. | By our reading, an honest holder with a slow disk is then accused, while a liar beside a true holder is in time. |
| A shard's owner answers no pulls for a minute (`known_bug_a_shards_owner_that_answers_no_pulls_stalls_its_shards_for_under_a_minute`). | Trainers complain after 20 s, and are heard 10 s later. | Two tests with slow or busy honest hosts still passed. But that is no longer than a failover, so by our reading an honest heir could be shunned for an hour. We didn't test that. |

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

# Commands through members that had been off undid confirmed orders

**Found by** a second tester of the operator's tools, at the start of the round.

**How it showed.** Only two of seven members were on, who had missed some orders. `extend` then shortened the run, `add-data`
dropped text that was safe, and `replace-key` erased a rollback, after which no part started.

**Cause.** These commands build on the standing orders. Two members' word was enough for that, and whether they were the run was
asked only afterwards.

**Fix.** They ask first, and change nothing otherwise. Members who left a small swarm take themselves for all of it, so the
organiser's folder also keeps the orders that it has seen stand, and the commands build on those too. `replace-key` refuses if the
members lack a rollback or a replacement that is on record. A thief can make members look few, so `--force` overrides that.

**Test.** `commands_build_on_orders_that_every_member_in_touch_has_missed` and
`a_few_members_that_are_cut_off_are_given_no_new_key`.

**Cost.** `extend`, `finish`, `mix`, `add-data` and `replace-key` refuse while few members are on and no council answers.

**The option that lost.** Sending the whole record with every order would repeat a rollback in a swarm that had been restored from
backups to undo it.

## From a backup

If the folder is a backup too, nothing in reach may know of an order. Each command now either needs no such knowledge, or makes sure of it.

| command | what it undid | now |
| --- | --- | --- |
| `extend` | an extension | It says what it adds, and all add up. |
| `mix`, and the mix that `add-data` gives | a mix, and the weight of added text | It says which sources it names, and all changes apply in turn. The last 32 are kept apart. |
| `add-data` | an addition | A council, or all known members but one, must answer, before and after, and it reads the orders of all in touch. Most members weren't enough, since a council can go on among the rest. |
| `replace-key` | any order | The same, and most known members must answer too, since other orders succeed with either. |

**Tests.** `an_order_from_a_backup_through_members_that_were_off_undoes_no_other`, `a_mix_from_a_backup_revives_no_source_that_a_missed_one_left_out`,
`a_mix_from_a_backup_keeps_text_that_a_missed_order_added`, `an_addition_from_a_backup_keeps_a_missed_mix` and
`most_members_take_no_text_and_no_key_while_those_who_went_on_without_them_are_off`.

**Cost.** `add-data` waits while no council answers and two members are off. `replace-key` needs `--force` in a small swarm that has lost half of its members for good.

**What is left** takes old disks on every member in touch, as well as the backup.

- An addition then takes the place of a missed one, since both put their text in the same place of the manifest. That text used to be dropped for good. Now each addition leaves an order
  that no later one replaces, and the next `mix` or `add-data` merges the manifests by their tokens (`an_addition_through_members_with_old_disks_drops_no_text`). Nodes keep its pieces meanwhile, but repair none.
  Mixes name sources by their places, so a change from the missed history can't always be told from one that meant the other text. The text used to come back with no weight for that reason. It now gets the least weight
  that any standing change may have meant for it (`text_that_an_addition_has_missed_keeps_its_weight`, `text_that_was_missed_and_taken_out_again_stays_out`). That is its own unless somebody has reweighted that place.
  It gets none once a whole mix has replaced the changes, as after a rollback or a new key. The cost is up to 5 s more for those commands if a manifest can't be had.
  `e6498021` gave the text its weight with no new format. Each change already has its author's weights, so it put 13 bits of an added source's hash into the end of that float, and the merge replayed each change on
  the text that it meant. The known bug's test passed. We took it out: it hid a name in stored numbers, compared floats for identity, and failed for one pair of texts in 8,192 and for all that earlier releases added.
  An exact replay needs a new form of `ChangeMix` that has the sources' hashes, with a new disk version.
- A new key voids a missed order, and no rule can prevent that. When its holder returns, it shows an order of the old key with an early stamp that the new key never saw.
  A thief can sign just the same after the replacement, and that one must be void.

## Orders that came back unannounced

A tester of the operator's tools restored the nodes to undo a rate and some text, and `extend` brought both back with no word. A command now names the orders that it gives again
(`a_command_names_the_orders_that_it_gives_again`). It can't withhold them: members that were restored look just like members that were off.

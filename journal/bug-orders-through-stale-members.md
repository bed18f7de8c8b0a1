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

**Cost.** `extend`, `finish`, `mix`, `add-data` and `replace-key` refuse while few members are on and no council answers. If both
the folder and most members that are known are from before an order, nothing in reach knows of it.

**The option that lost.** Sending the whole record with every order would repeat a rollback in a swarm that had been restored from
backups to undo it.

**From a backup.** An extension now says what it adds, and all add up, so none can undo another
(`an_order_from_a_backup_through_members_that_were_off_undoes_no_other`). `mix`, `add-data` and `replace-key` still build on what is in reach.

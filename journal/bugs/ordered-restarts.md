# An ordered restart skipped the rules of an automatic one

**Found by** a reading of the project's records, and the tester of swarms in which a member serves only some councils, at the start of the round.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Three of nine had old disks, and two sound ones were 40 s late. An order lost saves that waiting would have kept, and printed "with every save". | It didn't wait for latecomers. | Both kinds of restart share that wait. The command says "from the last saves that its witnesses know of". | `an_order_to_recover_waits_for_latecomers_as_any_restart_does` |
| From a backup of the organiser's folder, on a new node, `give-up --all` used a generation again, and started nothing. | A node knew a generation only by its leader, and a stopped council has none. | The chains that a canvass brings count too. The order is checked after each canvass, and the command then takes the next generation. | `a_node_that_never_met_a_stopped_councils_leader_does_not_use_its_generation_again` |
| After a mistaken confirmation had split a run, `order recover` on the false half ended the true one. | A split switched off the check that a council has stopped. | Both orders are refused while the node knows of another history. | `two_histories_after_a_mistaken_confirmation_are_reported_and_never_merged` |

The first two tests were seen to fail before. The third names an error that is new.

**Cost.** An order can take a minute longer. After a split, the organiser must stop one half first.

**What is left.** A mistaken confirmation still starts a second history, and an order that is given before the halves have met can't know of the other.

No rule can prevent the first. A founder that has truly been alone, restarts, is confirmed and meets three newcomers must save, or no such run could begin.
One whose folder is an old copy, with its swarm out of reach, has the same bytes and hears the same. `two_histories_after_a_mistaken_confirmation_are_reported_and_never_merged` holds what can be done.

# A founder whose port was taken once moved for good

**Found by** the tester who followed the others' leads, at the start of the round.

**How it showed.** Its invite led nowhere from then on, and nothing warned of it.

**Cause.** The port that stood in was remembered as the usual one.

**Fix.** The usual one stays in the settings, and each life tries it first. `status` warns while another stands in.

**Test.** `a_founder_whose_port_is_taken_at_one_start_says_so_and_has_it_again_at_the_next`.

# A host that lost half of its rows was given more experts

**Who found it.** `far_hosts_whose_uplinks_fall_learn_from_their_rows`, while [a stricter cap](the-labs-cap.md) was tried in the simulator.

**How it showed.** A host's uplink fell to 3 Mbps. From 100 to 145 s later, its experts learned from 23% of their rows.

**The cause.** The leader had lowered its share, and it was down to two experts. Then its link's estimate rose to 4.9 Mbps. Its share followed that, and it was given four more experts, though it was reporting that 40 to 50% of its rows were dropped.

**The fix.** No share rises while its member loses more rows than it may.

**The tests.** `a_host_that_loses_rows_gets_no_more_experts_though_its_estimates_rise` fails without the fix: the host goes from one expert to seven.
Under the stricter cap the story still failed at first, which was not traced. It passes since later changes to the pacer.

**The cost.** A host that has become faster waits for more parts until its losses have faded, which takes some seconds.

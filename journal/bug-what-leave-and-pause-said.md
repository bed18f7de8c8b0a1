# `leave`, `pause` and Ctrl-C kept quiet about what was at stake

**Found by** a reading of the project's records, and by a tester of the operator's tools.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| `leave` didn't say that the last steps of some parts were lost. | Only the node's own log had the reasons why a handover fell short. | The command prints them, and its JSON has them as `shortfalls`. | `leave_says_that_steps_were_lost` |
| A resting node had come to hold the only copies. `pause` and Ctrl-C didn't say to keep its folder. | Only `leave` and a removal asked the others again. | Both ask too. Any exit says if the folder is needed. | `pause_and_ctrl_c_say_what_the_others_confirm_now_though_the_node_was_resting` |

**The cost.** Pausing a resting node takes a moment on the network. SIGTERM doesn't wait for that, so a resting node then says to keep its folder.

# `leave`, `pause` and Ctrl-C kept quiet about what was at stake

**Found by** a reading of the project's records, and by a tester of the operator's tools.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| `leave` didn't say that the last steps of some parts were lost. | Only the node's own log had the reasons why a handover fell short. | The command prints them, and its JSON has them as `shortfalls`. | `leave_says_that_steps_were_lost` |
| A resting node had come to hold the only copies. `pause` and Ctrl-C didn't say to keep its folder. | Only `leave` and a removal asked the others again. | Both ask too. Any exit says if the folder is needed. | `pause_and_ctrl_c_say_what_the_others_confirm_now_though_the_node_was_resting` |
| A node in the background that crashed during a removal went back to work. | Only `leave` left a note for its watcher. | The note is there for as long as the node is leaving or being removed. | `a_node_is_not_to_be_started_again_from_the_start_of_its_removal_until_that_is_called_off` |

**The cost.** Pausing a resting node takes a moment on the network. SIGTERM doesn't wait for that, so a resting node then says to keep its folder.

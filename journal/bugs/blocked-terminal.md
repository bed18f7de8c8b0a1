# Ctrl-S lifted the monthly cap

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** With its terminal stopped, a node passed a month's cap of 300 MB in two minutes, and answered no command.

**Cause.** The thread that keeps the limits also printed, and synced the ledger and the settings.

**Fix.** A running node's lines and logs go through a queue to a thread of their own. The records are written from other threads
too, with no lock on the supervisor's state. And the socket itself counts the traffic, and stops sending at the cap however late
the supervisor is.

**Test.** `a_node_whose_output_is_blocked_answers_and_keeps_its_cap`. At a real terminal the node now rests at 10 MB, for a day's
share of 9.

**Cost.** Lines are dropped while 16,384 wait. The ledger reaches the disk up to a quarter of a second later.

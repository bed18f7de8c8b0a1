# `leave` and elections cut short the wait for work that was held back

**How it showed.** An owner that left went after a minute, and five steps were lost. Work that holders would have believed
after 515 s was still unsaved long after that, when the leader changed every 150 s.

**Causes.** Leaving had one fixed limit. A new leader knew nothing of how long a part had gone unsaved, so it believed
[only 4 minutes](claims-of-time.md).

**Fix.** `leave` and `pause` wait while a part is held back, for an hour at most. A node that rests for one of its limits
still goes after three minutes. Every replica notes by its own clock when each part's saved weights last changed. A new leader
credits that time, and tells the owner in the part's task, so that it claims no more than will be believed.

**Tests.** `an_owner_that_leaves_waits_until_work_that_is_held_back_is_saved` and
`work_that_is_held_back_is_saved_though_no_leader_lasts_for_long` failed before. The story that expected `leave` to give up
now has work that is held back for good. `only_a_node_that_was_told_to_stop_waits_for_steps_that_are_held_back` has the command's own longer wait, on virtual time.

**Cost.** `leave` and `pause` may take many minutes. A second Ctrl-C, or a service manager's timeout, ends the wait as a crash
would. A leader whose replica is newer than the part's last save credits only the time that it has seen.

**Tried against it.** The stories pass on three other seeds. By reading, the commands `leave` and `pause` have no time limit of their own
that would cut the wait short.

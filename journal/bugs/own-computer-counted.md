# Nodes on the organiser's computer made it safe to leave

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** Four containers with boot ids of their own counted as four disks. Plain nodes there counted too, if the invite
had a host name that `/etc/hosts` gave as 127.0.1.1.

**Cause.** A computer was named by its boot id, which LXC and systemd-nspawn replace. And a run was taken for a trial by the
addresses that its invite resolved to on that machine.

**Fix.** A computer's id has its kind, which is its kernel's build and its processor, and its boot id. A node whose boot id is not
the kernel's says so, and is taken to be on any computer of its kind. An invite with any host name but `localhost` is no trial.

**Test.** `a_container_that_hides_its_computer_is_taken_to_be_on_any_that_is_alike` and
`a_host_name_that_this_computer_takes_for_loopback_makes_no_trial`.

**Cost.** Such containers on separate computers that are just alike count as one. Virtual machines still count as separate, since
nothing in one names its host.

**The option that lost.** The time of booting would tell such computers apart, but it moves when the clock is set, and one
computer would then count twice.

# A holder that returned to a grown swarm was never asked

**How it showed.** A part waited for ever although one of its holders was running again, and `give-up` then began it from
random weights. A snapshot's copy was not found either. In a council of over 1,024 members a returning holder was kept
out, and nodes that the leader had no place for asked for `order recover`.

**Cause.** A node enrolled only with the councils that it serves at the swarm's present size. A leader forgot a member
that it had let go, whatever was on its disk, and said nothing when its list was full.

**Fix.** A node stays enrolled wherever it has a copy, and its reports say that it has one. A leader goes on polling it.
A node that gets no poll asks again with `Enrol`. It is taken if it has copies, up to 2,048 members, and is otherwise
told that the council is full, which `status` then says.

**Tests.** In `stories/growth.rs`: the two "holder returns" tests with growth and `a_full_list_of_members_keeps_no_holder_out`,
which failed before, and `a_snapshots_copy_is_found_on_a_member_that_was_let_go_when_the_swarm_grew`.

**Cost.** A leader polls its former members until their last copies expire. Anyone can claim to have copies, so 1,024
false members can still fill the second half of the list, in a run with an open invite. One member's pure clients are not enrolled.

Those keep out only a holder that the record doesn't name, such as one of a snapshot or an older save
(`known_bug_a_holder_is_enrolled_however_many_false_keys_claim_copies`). We see no fix, and built none. A bounded list must choose among claims that it can't tell apart. Turns or
a lottery go by keys, which cost nothing in an open run, and a proof of a copy is no bar, since any member can fetch one. Personal invites, the default, prevent it.

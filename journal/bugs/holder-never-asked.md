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

**Cost.** A leader polls its former members until their last copies expire. One member's pure clients are not enrolled.

## False claims of copies

In an open run, 2,048 false keys filled the list for good. That kept out any holder that the record doesn't name, such as one of a snapshot or an older save.
A proof of a copy is no bar, since any member can fetch one.

**Fix.** Those in the second half of the list take turns: a newcomer displaces the one that has been there longest, unless the record names that one.
`a_holder_is_enrolled_however_many_false_keys_claim_copies` was an expected failure.

**Cost.** A true holder can be displaced too, and then asks again. Keys cost nothing, so one person can still make the turns short by enrolling hundreds a second, and keep newcomers without copies out.

# Repair waited behind ordinary saves on a slow link

**How it showed.** With twenty experts a node, two copies took minutes to become three, and work went unsaved for 1,714 s
with nothing in `status`.

**Cause.** A repair was a whole new save to every holder, and had no priority.

**Fix.** It sends one copy of the saved checkpoint to one new holder, and has the link to itself. `status` names a part
that has been short of copies for a minute, or unsaved for three.

Where saves would come over five minutes apart, they may now take half of a node's time and not a quarter. By arithmetic,
that host saves every 800 s and not every 1,600. We didn't run the whole `loom` again.

**Later,** holders came to [repair without an owner](repair-without-an-owner.md).

**Tests.** `on_a_slow_link_repair_goes_ahead_of_ordinary_saves` and
`saves_take_up_to_half_of_a_link_before_they_come_over_five_minutes_apart`.

**Cost.** What an ordinary batch had sent when it was broken off is sent again. A host of very many experts has less
of its link left for training.

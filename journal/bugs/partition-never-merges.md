# Two sides of a partition never merged

**How it showed.** 13 and 13 nodes all restarted during a partition of 480 s. Five minutes after it healed, neither side
had any of the other's records.

**Cause.** A node with ten peers gave up on a remembered address after eight tries. Its address book also forgot the other
side as soon as its own had 32 open members.

**Fix.** It goes on dialling one unanswered address a minute. The book keeps eight places for the latest to go missing.

**Tests.** `two_sides_that_have_both_restarted_in_a_partition_merge_when_it_heals` is the original case, and passes.
`a_large_side_of_a_partition_does_not_forget_the_other` has the book.

**Cost.** One dial a minute from a node that remembers a dead address.

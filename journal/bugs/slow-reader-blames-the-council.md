# A reader on a slow link blamed the council

**How it showed.** After a change had reshuffled it, `a_reader_whose_link_is_too_slow_is_told_so_and_not_that_the_holders_are_away` got `NoCouncil`, whose advice is to have the council recovered. The council was well.

**Cause.** On 0.5 Mbps the reader didn't hear the council for 40 s. By our reading, what was still on its way of a fetch that it had given up filled the link.

**Fix.** A fetch that hears no council within 80 s of one that was too slow says that it is too slow. That test passed with it, on the commit and seed where it had failed.

**Cost.** If the council does fail just then, only the next try says so.

# A resting node removed its files on an old confirmation

**Found by** the tester of the page, in a browser, and by the tester who followed the others' leads, at the start of the round.

**How it showed.** One of four members paused, and the other three were then lost. Its page removed the only copy of the model at
the first request.

**Cause.** The verdict of the last handover was a stored flag, which never lapsed. `leave` and the first page read the same flag.

**Fix.** A folder is called needless only in the turn in which a handover ends well. A resting node that is asked to leave or to
remove its files joins, tells its councils at once that it is leaving, and hands over again. One that can't, since nobody answers,
its cap is spent or its key runs elsewhere, says to keep the folder. The text is confirmed once more after the saves, which may
take an hour.

**Test.** `a_paused_node_asks_before_it_removes_its_files_if_the_others_have_gone_since` and
`a_paused_node_that_leaves_says_what_the_others_confirm_now`. The control is
`a_paused_node_removes_its_files_if_the_others_confirm_them_again`.

**Cost.** Such a `leave` uses the network, and takes 20 s if nobody answers. A signal still ends a resting node at once, since
nobody is given a verdict. The first page, which has no node, always asks before it removes a folder that has been in a run.

**The option that lost.** Always telling a resting node to keep its folder is as safe, but would teach volunteers to click past
the warning.

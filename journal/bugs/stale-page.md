# The page went on showing what was no longer so

**Found by** the tester of the page, in a browser, at the start of the round.

**How it showed.** A node that had been suspended was shown as training. A dead one kept its figures, and one that was alone its
time left. A second tab kept an old name and an old choice of starting at login.

**Cause.** Requests had no deadline, and those fields were filled once or never cleared.

**Fix.** After 8 s with no answer the page says so, and clears the figures. The name and the choice follow the node. A node that
has lost all its peers gives no pace.

**Test.** In Chromium, `the_page_of_a_node_that_has_stopped_answering_says_so_and_drops_its_figures` and
`the_page_follows_a_name_and_a_start_at_login_that_are_changed_elsewhere`.

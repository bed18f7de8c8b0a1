# A removal that was called off came back

**Found by** the tester of the page, in a browser, at the start of the round.

**How it showed.** A removal was begun in one tab and called off with Resume in another. A minute later the node deleted its
folder, with its key.

**Cause.** The page waited for the end by repeating the request that begins a removal.

**Fix.** Waiting is a request of its own, which begins nothing, and fails as soon as the removal is called off.

**Test.** `a_removal_that_is_called_off_from_elsewhere_is_not_begun_again_by_its_page`, in Chromium.

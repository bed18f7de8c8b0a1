# Cancel on a reloaded page didn't stop a removal

**Found by** the fourth tester of clients.

**How it showed.** After "Leave and remove its files", a reload, Leave and Cancel, the folder and its key were deleted.

**Cause.** Only the page that had begun the removal listened for the dialog's closing.

**Fix.** Every opening of the dialog does.

**Test.** `a_removal_is_cancelled_on_a_page_that_was_loaded_after_it_began`.

**Cost.** One request for each Cancel.

# The background node's log grew for ever, and couldn't be deleted

Found by the third tester of the operator's tools. It gained 170 MB a year. Once it had been deleted, a node that crashed stayed down.

**Cause.** Nothing bounded it, and the watcher took its absence for the removal of the node.

**Fix.** The watcher empties it at 10 MB, and goes by the folder's mark.

**Test.** `a_background_nodes_log_is_bounded_and_may_be_deleted`.

**Cost.** Earlier lines are lost each time.

# A plain copy of the key outlasted `passphrase`

**Found by** the second tester of the operator's tools.

**How it showed.** `invite` was killed as it wrote the key's file. After `passphrase`, a hidden file in the folder still gave orders without one.

**Cause.** Nothing removed the draft from which a file is replaced.

**Fix.** `passphrase` removes the folder's drafts first, and fails if it can't.

**Test.** `a_passphrase_leaves_no_draft_of_the_plain_key`.

**Cost.** None.

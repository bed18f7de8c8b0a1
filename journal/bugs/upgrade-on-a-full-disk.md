# A node with a full disk exited at its first start after an upgrade

**Found by** the second tester of the operator's tools, during the round.

**How it showed.** It exited at once. With no upgrade it started.

**Cause.** The folder's mark was replaced by way of a new file.

**Fix.** Failing that, it is written in place. One digit changes, so a power cut can't tear it.

**Test.** `an_earlier_releases_folder_is_opened_on_a_full_disk`. A node of 1.0.0-rc.2 on a full tmpfs now starts too.

**Cost.** A file system that copies on writing may refuse that as well. The node then still asks for room, since no newer file may
be written under an older mark.

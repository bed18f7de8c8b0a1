# On Windows a rename was not made durable

Found by the tester of mirrors, routers and other things outside, at the start of the round, by reading. A power cut just after a
receipt could leave a checkpoint under its draft's name, and drafts are deleted at the next start.

**Cause.** Only the folder was synced after a rename, which does nothing there. NTFS journals names, but writes that journal lazily.

**Fix.** The file is flushed again under its new name.

**Test.** None. We have no Windows machine whose power we can cut, so neither the bug nor the fix has been seen.

**Cost.** A second flush of each file, on Windows only. A file that another program holds open for itself can't be flushed.

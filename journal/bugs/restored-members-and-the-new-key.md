# After a restore from backups, the newest key was called replaced

**Found by** a tester of the operator's tools.

**How it showed.** Every member had gone back to before `replace-key`, and obeyed the old key again. The new one was told that it had been replaced.

**The cause.** A command took any other key that the members obey for a later one.

**The fix.** The folder's record shows which is the later, so the command says that the members have gone back, and how to void the old key. With personal invites they refuse a key
without a reason, so it names both causes. The old key works until `replace-key --force`, since no member knows better.

**The test.** `a_key_that_restored_members_have_forgotten_is_not_called_replaced`.

**Its limit.** Once every disk has gone back, the members are bit for bit those of a run whose key was never replaced, and those must obey it. One member that remembers is enough to void the old key again, with what it has
ordered meanwhile: `one_member_that_remembers_a_replacement_voids_the_old_key_on_all_that_were_restored`.

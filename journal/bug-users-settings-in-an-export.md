# A user's settings were ignored or erased

Found by the second tester of clients. `load_export` ignored `norm_topk_prob`, and `export` erased sampling settings and
a chat template.

**Cause.** Only the commands checked the config, and only weights counted as a user's work.

**Fix.** `load_export` refuses such settings by name. `export` leaves either file alone if it has a key that no export
writes.

**Test.** `test_load_export_refuses_a_setting_that_it_would_ignore`, `test_export_keeps_a_users_settings`.

**Cost.** A file in which only our own keys were changed is still replaced, and so is any `model.gguf`.

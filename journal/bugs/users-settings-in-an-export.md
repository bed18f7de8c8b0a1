# A user's settings were ignored or erased

Found by the second tester of clients. `load_export` ignored `norm_topk_prob`, and `export` erased sampling settings and
a chat template.

**Cause.** Only the commands checked the config, and only weights counted as a user's work.

**Fix.** `load_export` refuses such settings by name. `export` leaves either file alone if it has a key that no export
writes.

**Test.** `test_load_export_refuses_a_setting_that_it_would_ignore`, `test_export_keeps_a_users_settings`.

**Other files.** It also leaves a `generation_config.json` that differs from what the folder's own export wrote. A GGUF has
the hash of its contents as `hivemesh.blake3`, and one that doesn't match it is not replaced. One of 1.0.0-rc.3 has no hash,
and is known by its first two keys. The tests are `test_export_keeps_its_own_settings_once_a_user_has_changed_them` and
`test_export_replaces_only_a_gguf_that_an_export_wrote`.

**Cost.** Both the old GGUF and the new are read for their hashes. A damaged file looks like a user's, so it must be moved away first.

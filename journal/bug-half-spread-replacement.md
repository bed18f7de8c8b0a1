# An order was refused just after `replace-key` was killed

**How it showed.** `a_replacement_that_is_killed_leaves_a_key_that_works_and_can_be_repeated` failed in one full run of the tests.
The next order said that the key had been replaced, though the folder had the new one too.

**The cause,** by reading. The killed command had reached only some members. The order first asked whether the new key had
been taken, and found that it had not. It then went on with the old key, and met the replacement.

**The fix.** An order that is refused for its key, while the folder has a next key, looks again and is repeated, up to three times.

**The test** is that one. It doesn't force the race, so it fails only rarely without the fix.

**The cost.** Such an order may ask for the passphrase again. Nobody else has tried to break this fix yet.

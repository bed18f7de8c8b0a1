# A folder without its settings was removed unasked

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** A damaged `settings.json` was moved away, as the program advises. The first page then deleted the run's only
saves at one click.

**Cause.** A folder counted as needed only if its settings had an invite.

**Fix.** It also counts if its store holds anything, or can't be listed.

**Test.** `the_first_page_warns_before_it_removes_saves_whose_settings_are_gone`, in Chromium.

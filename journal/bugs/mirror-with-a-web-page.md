# A mirror that answered with a web page counted as working

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** It was never named in `status`, and it hid a sound mirror from half of the requests.

**Cause.** The hash was checked only after the first 200 had ended the search.

**Fix.** Each mirror's answer is checked against the name that was asked for.

**Test.** `a_mirror_that_gives_a_web_page_is_named_and_hides_no_sound_one` failed before.

**Cost.** A piece is hashed twice.

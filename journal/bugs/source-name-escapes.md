# A source's name reached terminals with its escape codes

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** `status` printed codes that cleared the screen, and a forged warning.

**Cause.** The names of sources and of the run were printed as they came.

**Fix.** Both go through `plain_text`, as the organiser's messages do.

**Test.** `a_sources_name_is_shown_only_as_text`.

# The board called sound members too slow

**How it showed.** For some seconds after a join or a restart.

**Cause.** Each was judged by one moment's figures. A host that has just started has had few calls, some of which it refused, and its link's estimate
is still the first guess of 10 Mbit/s, which is under a quarter of what busy members have measured.

**Fix.** A member reports its best figures of the last 30 s, and none before it has run for that long. A link that nothing has tested is not thin.
The member keeps that history, since the asker has none when `members` first looks.

**Test.** `a_member_is_too_slow_only_once_it_has_been_so_for_half_a_minute`, and `an_idle_link_that_nothing_has_tested_is_not_thin`.

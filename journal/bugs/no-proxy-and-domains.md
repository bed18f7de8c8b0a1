# A domain in `no_proxy` didn't cover its hosts

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** With `no_proxy=lab.test`, requests for the mirror `files.lab.test` went to the proxy, which refused them.

**Cause.** Only the whole name was compared.

**Fix.** A name stands for its whole domain, as in curl.

**Test.** `a_name_in_no_proxy_covers_its_whole_domain`. It was written after the fix, and not seen to fail without it.

**Cost.** None.

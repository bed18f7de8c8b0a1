# The router was looked for only once

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** A node that started before its network, or got another address at home, had no forwarded port until a restart.
One that was given `--flows` kept renewing its own.

**Cause.** The router, the node's address and the permission were each worked out once in a life.

**Fix.** All three are looked at every 5 s, and any change begins afresh.

**Test.** `a_router_that_turns_up_late_is_asked_and_one_that_goes_is_forgotten`. Behind an emulated router, a newcomer now gets in
in both cases, and a node with `--flows` asks for nothing.

**Cost.** A mapping that is no longer wanted lasts until its lease ends, as after a pause.

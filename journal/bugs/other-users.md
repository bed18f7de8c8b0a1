# Other users of a computer could read a key and delete a node

**How it showed.** The user `nobody` read a personal invite from `/proc/PID/cmdline` and started a node with the victim's
id. It also took the token from the page, and removed the node's key and saves.

**Cause.** The invite stayed among the process's arguments, and the page went to whoever asked.

**Fix.** A command that is given a personal invite starts itself again, with that in its environment. The page goes only
to a connection of the same user or root, by `/proc/net/tcp`, or to an address that holds the process's key. Where the
system can't say, `open` uses that address. On Linux it doesn't, since a browser's arguments are public too.

**Test.** `other_users_get_neither_a_members_key_nor_the_pages_token`; it can be another user only as root. Both
reproductions on real processes failed before and pass now.

**Cost.** On Windows and macOS a bookmark of the page no longer works; that path was not run there. The invite is still
public for the instant before the program starts again. No program can mend that: the system lists its arguments before it runs, and
to refuse such an invite would not take it back. That is `known_bug_an_invite_that_is_given_as_an_argument_is_never_public`. `HIVEMESH_INVITE` and the page avoid it.

## Personal invites are the default

With an open invite one person can hold two of a council's keys, and no check tells one person's keys apart. So `init`
asks for personal invites, unless it is given `--open`, or only loopback and private IP addresses. The cost is that a script
which hands out `invite.txt` must now give `--open`. The test is
`a_run_needs_personal_invites_unless_it_is_opened_or_at_a_private_address`.

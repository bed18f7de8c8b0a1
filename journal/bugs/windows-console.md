# A closed console on Windows cost a node its unsaved steps

**Found by** a reading of the project's records.

**How it showed.** Windows ends every process of a console about five seconds after it is closed. A handover takes longer.

**Cause.** The node ran in the console's own process.

**Fix.** At a console of Windows, `join` is only a front for a process with a hidden console of its own. It shows what that prints and passes on Ctrl-C, and the node leaves when the front has gone.

**Test.** `a_node_hands_over_though_its_consoles_process_is_killed` and `a_console_passes_on_ctrl_c_and_shows_how_its_node_ended`. They run the same code on Linux. Under Wine 8, the node handed over 8 s after its front was killed. It has not run on Windows itself.

**Cost.** A second process. Killing the front no longer stops the node at once.

**What stays open.** The organiser's node has no front, since a passphrase and a lone founder's confirmation are read from the console, and a hidden one gets no keys: `known_bug_the_organisers_node_hands_over_though_its_consoles_process_is_killed`. That is also how every node failed before.

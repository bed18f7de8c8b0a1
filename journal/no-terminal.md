# Joining without a terminal

**Decision.** Started with no arguments, the program starts a second process in the background, opens that one's page
and exits. On `tiny`, over loopback, a new volunteer's first tokens are learned from 6.3 s after the program starts,
with nothing typed but the invite. [`first-token.py`](../scripts/release/first-token.py) times it through a real
browser, and two earlier runs, with 2 s of screenshots in each, took 8.2 and 9.5 s. The machine was crowded. That leaves
out the person's own time, and a home link's.

## The problem

A volunteer had to type `hivemesh join INVITE` and keep the terminal open. Most of the first run's volunteers use
Windows, and start programs with a double click.

## Options

These are arguments. Only the first was built.

| option | for | against |
| --- | --- | --- |
| a launcher and a background process, in one program | one file; the same on all systems; every command still prints in a terminal | on Windows a console shows for a moment |
| build for Windows' GUI subsystem | no console at all | a shell doesn't wait for such a program or show its output, so `status` would need a second file |
| a tray icon, or a window | shows that it runs | a toolkit for each system, none of which we can test; the page exists already |
| a system service | restarts after a crash | needs an administrator and an installer, and can't see whether the user is idle |

The background process holds its folder's lock and its page's port for its whole life. It serves a welcome page while it
has no node, and the status page while it has one. Each has its own token, so an open tab that is refused loads the
other. With no terminal, the welcome page is also where a node says why it stopped, such as a run that needs a newer
version. A node that was in a run tries again every minute, since at login the network may not be up.

Starting at login is off until it is ticked. `auto-launch` writes the entry, but doesn't quote paths, and a Windows home
often has a space in it. So we quote them.

## Leaving

Only after its handover does a node know whether its folder is still needed, and by then `leave` has ended the process
that serves the page. So the page pauses first, which hands over too, then warns if it must, and only then asks for the
removal. That deletes a list of names and not the folder, which may also hold an organiser's key.

## Idle time and hours

A node can work only when the computer is idle, or only in certain hours. Outside those it
[pauses](pausing-and-limits.md).

- **Idle means no key or mouse,** as in BOINC, and not a low load. The node's own load then can't count.
- Where the system doesn't say, the node rests and says so. Working anyway would break what the volunteer asked for.
  That includes Wayland: the library's support for it asks only GNOME, and brought a D-Bus client with it.
- Many people will choose the same hours, and nodes that leave together can't hand over to each other. So each stops 4
  to 14 minutes early, by its id. We have not measured such a wave.

One trial with a real X server (Xvfb) and a limit of 15 s, among four nodes of `tiny`: 0.5 s after a key was pressed the
node was handing over its 134 parts, 2.8 s later others had them all, and 17 s after that it was training again. No test
repeats this, since it needs a display.

## What went wrong

The pages' shared script was first named `api.js`. The server demands a token for every path that begins with `/api`, so
neither page loaded. The browser tests caught it.

## Not done

- None of this has run on Windows itself, or on macOS.
- Nothing fetches a newer version. A node that crashes is [now started again](bugs/background-crash.md).

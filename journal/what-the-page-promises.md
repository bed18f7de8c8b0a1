# The page says what has happened, and changes only what it was asked to

**How it showed.** A trial in a browser, as a new user would make it, found that the page said things before they were so, or after.

| it said | while |
| --- | --- |
| the goodbye of a complete handover, 0.2 s after "Stop for now" | the handover took 20 s more, and left the only copy in the folder |
| "Paused. Nothing is being sent or computed." | `status` said to keep the folder |
| "512 safely saved", under a green lamp | two members were left, and nothing was being saved |
| "Applied." | the form had just removed a monthly cap that `limits` had set |
| "0 safely saved" and "not scored yet" | the node was only resting, and knew nothing |

## Leaving

The page can't poll for the outcome, because the process exits as soon as there is one. We weighed three ways, and built the last.

| way | why not |
| --- | --- |
| Pause first and then leave, from the page. Removal did this. | A page that is closed in between leaves the node paused for good, with its files and its entry at login. |
| Linger for a few seconds before exiting. | Browsers slow a hidden tab's timers to one a minute, and every exit would pay for it. |
| **One request that is answered when the handover ends.** | The process waits only for requests that are open. They are renewed each minute, since browsers give up on long ones. |

Removal is now the node's own business too, and its pause is never written down. If the connection breaks before the answer, the
page says to keep the folder. The sentences that went only to the terminal, such as a lone founder's unsaved steps, are in the
answer and in `status`.

Starting the program during a handover found the old process and called it running. It now waits for that to exit, and starts anew.

## Safely saved

The count was of the holders on record. Only a council can change its record, and a council that has lost its majority is just when
the count matters. The page's node already asks members for their profiles, so it now asks holders too, and counts those that have
answered since somebody began to look. Counting the unasked as running would repeat the fault on a page that has just been
opened. Counting them as dead would raise a false alarm for four minutes among 4,000 members, at 16 a second. So they are shown as
being checked.

`status` counts no copies of saves. Its word on the corpus comes from members that answer, and the browser's test checks that it
goes back to "don't leave yet" when they die.

## The form

It posted every limit, and stopped following the node at the first keystroke. Now a request names only the limits that it changes,
from the page and from `limits` alike, and fields that were not edited go on following the node. That showed a second way past a
cap: any change of any limit accepted a month's count that had been lost. Now only giving the cap does, or applying the form as it stands.

## A terminal that closes

SIGHUP had no handler, so it killed the node. Treating it as Ctrl-C would not do. The shell and the kernel may each send one, and systemd
sends one after SIGTERM, so the second would end the handover. It therefore never counts as a second signal.

A handler replaces the disposition that `nohup` passes on, and reading that takes unsafe code, which this project has none of. Linux
shows it in `/proc`. On other systems a node whose output is not a terminal goes on, which has not been tried.

## A service's memory

The node read the root control group, which is its own only in a container. Under `MemoryMax=1G` it planned for 4 GB.
`sysinfo` can read a process's own group and those above it. By its source, it finds nothing if that group lacks the memory controller or
is outside what a container is shown, and it ignores `memory.high`. So we read the three files ourselves, in each group up to the root. The result
also caps `--memory-mb`, since the system would kill the process first.

## Tried against it

| attempt | outcome |
| --- | --- |
| Click "Leave and remove its files" twice, and then Cancel. | **Failed.** Only the second click was cancelled. The first asked again a minute later, and so began the removal anew. Now a second click takes over from the first. |
| Kill the process during `hivemesh leave`. | It says to keep the folder. |
| Ctrl-C, with the output in a pipe whose reader has gone. | It hands over. |
| Close the terminal while a lone founder is asked about its folder. | It exits in 6 s, and the folder stays marked as needed. |

# What an invite names, and founding only once

## The problem

`init` prints the invite, but the organiser is meant to edit the run file afterwards. A newcomer has
10 s to reach an expert on links with round trips of 1 s, and must not be fooled by the peer that it asks.

## What the invite names

| option | verdict |
| --- | --- |
| The run file's hash | The first plan. Any edit after `init` would spoil invites already sent. Only reasoned about. |
| The whole run file | Saves no round trip (see below), and makes the invite some 1,000 characters long. Only reasoned about. |
| **The organiser's public key** | Chosen. The founder signs the run file (the *charter*), and any member can hand it over. The same key checks orders and councils. |

The invite's secret is derived from the key, so there is one thing to back up. The charter is JSON
rather than our wire format, so that an older build names the field that it doesn't know.

A newcomer knocks at all of the invite's addresses at once, and asks for the charter and the orders in
one call, beside joining the DHT. On virtual time with 1,000 ms round trips, `connect` takes **2.002 s**:
the handshake and one call.

## Founding only once

Two foundings with one key would be two swarms that accept each other's members and give the same
versions to different weights. Three things prevent it:

1. The key's own file records `begun by NODE`, then `done`. A marker beside the key would not travel with a copy of it.
2. The founder writes the charter to its disk after custody has started, and before it lets anyone in.
   If it dies earlier, nobody has seen the run and it may found again. If later, it finds the charter and rejoins.
3. A copy of the key from before the founding knows nothing, so `join` first gives the invite's
   addresses 3 s to answer. If that copy is used while they are all down, it does found a second run.
   Nothing local can tell that case from the first founding; the guide says to back up after founding.
   That was not enough: [two foundings](two-foundings.md) has what replaced it.

**What went wrong.** At first the key was claimed before the UDP port was opened. A taken port then tied
the key to a folder that had never run, and a `join` from any other folder waited for ever. The test
`a_bad_run_file_or_a_taken_port_does_not_use_up_the_founding` hung on its first run. The claim now comes last.

## Orders

One signed state with a sequence number would be simplest, but an organiser on a second machine who
didn't know the latest state would silently lift every ban. So each order is signed alone, and a book
keeps the newest on each subject; books merge in any sequence to the same result. DHT records were no
use here, since they die with their writer and the organiser is usually away. (Both only reasoned about.)

News goes at once to a few random members, and every 20 s each node compares a digest with one more.
64 nodes on home links, virtual time, three seeds:

| passed on to | half obey after | all obey after |
| --- | --- | --- |
| 2 | 5.6, 5.3, 5.5 s | 20.8, 24.4, 31.2 s |
| **6** | 3.0, 2.5, 2.4 s | 23.9, 4.1, 4.4 s |

The 23.9 s is the slow path at work: pushing alone can miss a node, so comparing stays.

Recovering a council was to be an order too. It isn't, because a council's new generation spreads and
fences by itself, and its warrant holds a secret that only one node should get.

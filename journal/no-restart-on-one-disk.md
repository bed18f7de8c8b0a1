# No council restarts on one disk

**The problem.** A council's only voter commits by itself. If it restarts with a disk from before the council grew, it has and hears
exactly what a voter would that had been alone all along, and it led again. That made a second council, with confirmed saves of its own.
Eight known issues came from this, and a ninth from the same sole signer: a lying leader of three came to sign alone when a member left.

## What had been tried

Each mechanism closed the case that it was written for, and left a smaller one.

| mechanism | closed | left open |
| --- | --- | --- |
| [A note of the growth](bugs/second-council.md) in the organiser's folder | a founder whose own folder went back | both folders go back, or the note can't be written |
| [Waiting for former members](bugs/sole-voters.md) | a last member that meets only newcomers | it meets one outdated member |
| Dated skips in the chain, and the younger council gives way | a small, young second council | one that has grown to twice the first; a wrong clock |
| [Disowning](bugs/second-councils-copies.md) the second council's copies | a census after a merge | a census that hears few of the first council; true saves that get disowned |
| [Clients question witnesses](bugs/clients-after-a-merge.md) | a client after a merge | a client while two stay split |

The last three choose between two histories that both have confirmed saves, so whichever they choose, some are abandoned. The only cure is to have one history.

## The options

| option | why not, or why |
| --- | --- |
| A flag, such as `--found` or `--alone`, lets the founder go on | Scripts and service files repeat their flags, also on the day that the folder is a restored copy. |
| Today's `order recover`, in a new generation | A new generation outranks a true council. A mistaken order would then cost the whole run's saves, and not only the newcomers'. |
| Never shrink below three voters | Three can outvote a liar, and two can't. But the two who are left of a swarm of three could never restart, since three restarted voters must be unanimous. |
| **One confirmation in its own generation, and never fewer than two voters, who sign together** | Chosen. |

## What was built

- The founder leads alone until its process ends (`replica/lone_voter.rs`). A pause or a rest within one process needs nothing, since the supervisor knows that the folder is its own.
- After a restart it waits. `join` asks at a terminal, and `status` prints `hivemesh order recover`. We first asked whether the run had "ever had three members". That is false for a recovered council and for
  the last voter of an earlier release, who may rightly go on, so it asks the one fact that matters: is this the folder that the node last ran with?
- The confirmation takes no key. Earlier releases let a swarm shrink to any one volunteer, whose folder the organiser doesn't have, and a sole signer gains no power from it.
- No replica signs a certificate with a new sole signer, and the state machine admits one voter only if it still is one. Old logs replay unchanged, and their chains may still skip numbers.
- `leave` releases one of the last two voters although it stays on the list, and tells it to keep its folder.
- Nothing merges. `Chain::is_rival_of` tells two histories apart, for `status` and for `export --from-folders`.

It took about 1,970 lines out of `custody`, `trust` and `client`, and put about 290 in. The set-ups of the old stories of splits are
now in `stories/lone_founder.rs` and `last_voters.rs`, with their seeds. Each must get no second leader in three minutes, and then go on from every save with nothing excused.

**What we got wrong at first.** The floor of two counted voters on the list. When two of five had died and two more left, the planner wanted the last member
and a *dead* one, which no roll call would pass, so the council stayed at five and could never restart. The floor now counts running voters, and drops the dead.
`leave` also took its whole minute twice: for the last but one, whose parts nobody could save, and for the very last, who has no leader to release it.

## What it costs, and what is left

- A lone founder that restarts hosts nothing until it is confirmed. One that has lost its disk needs a recovery.
- The last member of a swarm can admit nobody until the other last voter returns, or the organiser steps in.
- A lying leader can now shrink its council to two without a leaver's consent, where the other voter can stop it but not replace it.
- A mistaken confirmation, given while the true council is out of reach, still starts a second history. If the founder is still its only voter when they meet, it rejoins the true one. Otherwise both stay, and are reported.
  Asking the members that it remembers first would add nothing. It already waits for vetoes from its peers, and the disk that does the harm is from before it had any.

## Letting the last member admit newcomers

A reading of the project's records listed that wait as a bug. We tried letting the last but one sign the council over as it leaves, so that the other is its only voter, signer and witness.
`known_bug_the_last_member_that_has_run_all_along_goes_on_with_newcomers` then passed. But in `the_last_member_starts_no_second_council_from_an_old_disk` the council never went on without `order give-up --all`,
and `leave` took its whole minute again. That trades a wait for a possible loss, so we didn't keep it.

A grant that holds only for the last member's present life might do. Members that check a chain would have to tell one life of a key from the next, which they can't.

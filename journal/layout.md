# The layout, and the field's words

**Decision.** The crates are in three folders: the node, the programs and the testing. Things are called what their
paper or RFC calls them, and a constant is beside its use unless it is shared. None of this changed behaviour.

| | before, at `ac7df5c` | at the release |
| --- | --- | --- |
| crates | 25 | 23 |
| lines of Rust | 58,884 | 62,898 |
| lines of Rust tests | 16,321 | 17,648 |
| lines of Python | 6,309 | 6,309 |
| lines of Python tests | 1,076 | 1,097 |
| constants at the level of a module, outside tests | 1,092 | 1,126 |
| words of Markdown | 134,913 | 143,000 |

`scripts/count COMMIT` prints these. It leaves out blank lines. Fixes and new tests landed between the two columns too.

## The problem

Someone who knew Raft couldn't read ours without a translator, and `Ledger`, `Claim` and `Keeper` were three types each.
The crates that test lay among those that ship. `cargo tree` showed that the wire types needed Raft to compile, and that
the volunteers' download held the simulator. [Former names](former-names.md) lists the renames.

## Crates

- `format` went into `world`, beside the disk. `golden` went into `testbed`, and `portmap` into `cli`, its only user.
- `ids` has about 100 lines and stays. `model` and `world` both need it, and `model` must not reach a clock or a socket.
- `trust` is new. A call carries the certificate of its part's owner, and that one type made `protocol`, `client` and
  `train` depend on all of `custody`.
- The download could not drop the lab's crate, as we had meant it to, because `demo` runs on its emulated links. It has
  lost the simulator and the testbed. The Docker image has no testing crate at all.

`scripts/check-dependencies` checks these separations in CI, and runs `cargo deny` for licences, bans and sources. The
check for advisories needs a database from the web, so it is a job of the release workflow, which has never run. The locked crates
were once compared with the advisories of 2026-08-20. Only `protobuf` 2.28 had a vulnerability, in a decoder that the node doesn't call.

Simulator seeds 3 and 4 gave the same history digests and the same `report.json` before and after the moves, the merges
and the renames in `cli` and the testing crates.

## Libraries

| what | now | what it cost |
| --- | --- | --- |
| `/metrics` | `prometheus` encodes it | More lines than ours, since it has no collector for summaries. Names and values are the same, with `# HELP` lines added. |
| the report's charts | `plotters` draws them | About as many lines as ours. A fault's bar has lost its tooltip. |
| histograms | still ours, in 55 lines | We measured no library. `hdrhistogram` takes integers, and keeps every bucket of its range; ours hold seconds, percentages and counts, and are copied four times a second and written as JSON. DDSketch can't subtract one reading from the next, and would not report a staleness of 32 as exactly 32. |

## Deleted

- **The second checker of the promises.** `check/history.py` read the same record as the Rust checker, and had always
  agreed with it. It keeps what it alone checked: the formats, that the report follows from the history, and that the lines
  agree with each other. The black-box check, which makes its own record, stays whole.
- **Old reports.** [docs/results](../docs/results/README.md) says how to get them.

## Two first readings

Two readers who knew Raft and transformer training, and had never seen the project, were given only the repository, the
second after the first's mends. Each explained how a save is committed and how a step is sized and paced, checked the
docs against the code, made a trial change in each place with a test, and listed every stumble. The second's changes were
to count refused saves by reason, and to name the limit that sets a step's spacing. All four changes passed their tests,
and none was kept. The second's tests reached the state machine and the planner, and not the meter or the status.

| | first | second |
| --- | --- | --- |
| files opened for a save, and for a step, besides the three opening documents | about 25, and 13 | 30 and 14 |
| stumbles | 46 | 52 |
| mended | 36, and 4 more by the second | 43 |
| only explained, partly mended or left | 6 | 9 |

The count did not fall, so a third reader would probably find more. The worst were documents that were wrong:

- **The first** found two stale numbers for a step's size and pace, three different moments for "saved", and an owner
  said to sync its own copy first, which it does only after a holder's receipt.
- **The second** put its metric where it would see almost nothing. The docs said that the state machine refuses bad saves,
  and not that the leader tries the same rules first and keeps them out of the log. The link's budget had pushes on the
  wrong side. The table of a step's limits hid that the token bucket, and none of its rows, keeps the cap. `check_save`
  and `check_saves` were unrelated.

What is left is mostly words with two meanings: *step*, *batch*, *life*, *commit* and *certificate*, which the glossary
now admits, and *guest* for a pure client. `since` and `unsaved_age_s` stay because they are serialized. The number of a
trainer's slots is still worked out in two places.

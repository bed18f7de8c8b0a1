# Spreading a data cap over its month

**Decision.** A capped node works in one shift a day, at full speed. Each day gets what is left of 95% of the cap,
divided by the days that are left. In a month simulated at 30 Mbit/s, a cap of 200 GB gave every day between 3 and 8 GB,
and was not passed.

## The problem

The node used its cap as fast as it could, and then rested until the 1st. At 30 Mbit/s that is 200 GB in 15 hours, and
the volunteer's household then has a month with no slack. Every capped node would also have come back in the same
minute.

## Options

These are arguments. Only the last was built.

| option | why not |
| --- | --- |
| Throttle the link all month | 200 GB is 0.3 Mbit/s each way. A `loom` expert's save would take over a minute, and the trunk's deltas alone are more than that. |
| Earn the cap evenly from the billing day, and spend what is earned | It needs no state. But someone who joins on the 25th spends five sixths of the cap at once. |
| Shifts of an hour or so | Each start fetches the trunk, 135 MB, and moves two dozen experts in and out. That would be most of a share of 260 MB. |
| **A share for each day** | That start is about 4% of a day's 6.3 GB. |

A node's day begins at a time drawn from its id, so that capped nodes are spread round the clock.

## Never passing it

- A handover runs over the day's share, and the later days pay for it. The last day's has the spare 5%, or
  [three minutes' traffic](bugs/handover-at-a-cap.md) if that is more.
- If even that is too little, the node stops as in a crash, 3 s of traffic short of 99%. It loses only what it had not
  saved.
- The count of bytes is written to disk every 10 s, so a crash used to forget that much traffic. It now says what the
  node expects to move by the next write, and a node that has crashed counts it.
- A period ends when its time has come, and not when the month's number changes. So a new billing day, or a clock that
  is set back, doesn't start the count again.

**Not covered.** The billing day begins at midnight UTC, and not at the provider's. The node doesn't know what the rest
of the household uses.

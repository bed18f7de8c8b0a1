# A council's chain, and abandoned copies, grow without bound

**Found by** a reading of the project's records.

## The chain is still open

A chain gains a certificate each time that its signers have all but changed, which is about once a day. After six years no call can carry it.
`order recover` [begins a new one](neglected-snapshots.md#a-chain-that-is-too-long), and loses no save.

**Tried.** Two present signers who were both in some old certificate signed the newest again, and all between was cut out. Newcomers accept such a chain as it is.
With seven new signers a day for seven years, it had 22 certificates if they came in turn from 250 members, and 272 if from 2,000. If none ever returned, it had all 2,557.
That is what volunteers do over years, so we didn't keep it, though it would pass `known_bug_an_honest_councils_chain_still_fits_in_a_call_after_seven_years`, whose keys recur.

A newcomer knows only the organiser's key, so without the organiser it needs a link for each such change. What is left is to send the chain in pages, and to take it out of the council's state.

## Why abandoned copies must stay

An abandoned copy may be the last of a save that was confirmed, and `order reclaim` goes back to it. Take two runs that are alike until some date. In one the organiser then orders that, and in the other never
does. A member that deletes the copy before that date loses confirmed data in the first, and nothing tells it which run it is in. So only `order discard` can end a copy.

They count against the volunteer's limit on disk, and `status` lists them. `a_lost_save_is_warned_of_and_kept_through_a_blackout_until_the_organiser_discards_it` tests the safe behaviour.

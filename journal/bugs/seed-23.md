# Simulator seed 23

**How it showed.** On "Let the two who know better return a minute late", `lab sim --seeds 23` ended with "council 1 isn't settled". Its patient liar was named at 323 s and
deposed at 348 s, just as the time for healing ended.

**Now.** It passes on "Keep a loosened story's original form as a known bug", with 975 saves checked and none lost. But the liar has two accusers there and is never named, so the pass doesn't
repeat the case.

**Likely cause,** from reading the judge. The old build was not run again. A patient liar spoils its experts, which is a known issue: here a quarter give no usable answer. `demand_progress` therefore waits out its
whole 180 s, and then looks *once* at whether all else is well. A council that is changing its leader at that instant is unsettled, however well it did before. This one had had a second or so.

Neither the system nor the judge was changed. Another seed can fail in the same way if a patient liar is deposed at that moment.

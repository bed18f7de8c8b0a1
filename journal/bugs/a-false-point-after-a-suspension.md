# An outage left a false point on the curve

**How it showed.** Five of six nodes were suspended for 60 s, and the curve read 2.13, 2.67, 2.12 for good.

**Cause.** The sixth scored the model with whichever experts it could still reach. Its score said that the model was not whole, but only the
test for divergence looked at that, and in a small swarm one score makes a point.

**Fix.** A scorer reads the share of the experts in reach each second while it scores. It gives no loss if that falls under nine tenths of the most
that it has had in ten minutes, or if it slept meanwhile. A loss that is worse than guessing is given all the same, so that a ruined run still stops.

**Not chosen.** Leaving every score that isn't whole off the curve is simpler. But a run whose members have room for only 80% of its experts
would have no curve at all, and stored curves would lose points.

**Test.** `a_suspension_of_most_members_leaves_no_loss_on_the_curve`.

**What stays.** A host that answers pings and refuses all of a score's calls, retries included, still raises that score.

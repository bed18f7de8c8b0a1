# The whole `loom` with roles, one rate and a lasting residual

## The questions, as written before the run

The hollow model has no loss, and its computing is fitted to 1.0.0-rc.4. So only real arithmetic on 68 machines can answer these.

1. With 32 visits a token still, how much sooner does the saved loss fall? rc.4 reached 1.7 bits a byte after 1,460 s. *Our guess:* 800 s, and an end at 1.52.
2. Does the rate hold through the crash of a tenth and the first snapshot? *Our guess:* 95 useful tokens/s a member when calm, and 80 in the last ten minutes, where rc.4 had 53 and 38.
3. Where does the time go now? *Our guess:* rounds, which full links and processors make longer; and saves, which fall further behind.

## A further question, written ten minutes into that run

Its machines turned out to be of an older processor than rc.4's were, and its saved loss was behind rc.4's at 250 and 360 s.

4. Is that the machines, or does the lead or the rarer version harm learning at this size? Four swarms of `quarter.toml` on like machines can tell: rc.4, the new code, that without the lead, and
   that with a version at every step too. *Our guess:* the new code is best by 600 s, and the lead makes no difference.

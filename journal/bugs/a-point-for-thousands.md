# The page took 20.000 MB for 20

**Found by** the fourth tester of clients.

**How it showed.** It said "Applied".

**Cause.** Only a comma before three digits counted as ambiguous.

**Fix.** So does a point before three digits that end in a zero, which the page itself never shows. Other such numbers are not whole, and are refused for megabytes.

**Test.** The cases in `page_limits.rs`.

**Cost.** "1.500" cores must be typed as 1.5.

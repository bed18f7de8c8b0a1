# Thousands at work

## The questions, as written before the runs

One machine holds 200 hollow members, so these need a cluster. A hollow member takes up to half a core, and 1,000 get 90 machines of eight.

1. With groups, trees and pushes as they are among 200, what does a member among 1,000 make, and what breaks first? Three quarters are behind NAT.
   *Our guess:* 70 tokens/s. The first members take all the groups and then hand them over for minutes, and symmetric NAT's relays are full.

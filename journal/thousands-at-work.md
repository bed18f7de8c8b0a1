# Thousands at work

## The questions, as written before the runs

One machine holds 200 hollow members, so these need a cluster. A hollow member takes up to half a core, and 1,000 get 90 machines of eight.

1. With groups, trees and pushes as they are among 200, what does a member among 1,000 make, and what breaks first? Three quarters are behind NAT.
   *Our guess:* 70 tokens/s. The first members take all the groups and then hand them over for minutes, and symmetric NAT's relays are full.

After that run's faults had been worked on:

2. What does a member among the same 1,000 make now? *Our guess:* 95 tokens/s, with the open members' links full of relaying.
3. With real arithmetic among 4,000, of whom 67 train, is the silent start gone, and does the last probe reach the experts? *Our guess:* a first step after 50 s, 150 tokens/s a trainer, and 97%.

# Five small wrong answers to volunteers

| what was said | cause | now |
| --- | --- | --- |
| The page took `16.384` MB for 16 | It refused a point as a thousands' mark only before a final zero | Any number that can be read in two ways is refused |
| "Today's share is used up. Wait 17 h", each day until the month's end | The wait was always until tomorrow | It is until the first day that has a share |
| "Waiting while other programs use the processor", with `--back-off never` | A trainer that is behind lets a step wait, which is not backing off. Each wait changed the node's state, and so printed a line | A wait of under 30 s is part of training, and a longer one blames nobody |
| A node that rested for its cap had "left" | There was one goodbye | There is a second, for a node that means to come back |
| Under a quota of a quarter of a core, a node planned for one | The standard library rounds a quota to whole cores | The quota is read beside the limit on memory, and caps `--cpu-cores` too |

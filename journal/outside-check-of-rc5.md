# The outside check of 1.0.0-rc.5

The tester is a model that wrote none of the code that it checked.

## Members that lie

No lie cost a save or a step, or got false weights used. Three cost time.

| the liar | what happened |
| --- | --- |
| A relay of the trunk forges versions of an epoch to come. | **It was never left,** and its follower pulled 729 times, not 61. Mended. |
| An heir answers no offer of a copy. | **Two experts were closed for 70 and 78 s.** An expert is frozen before its last delta is offered. This is a known bug. |
| An heir runs the first expert, and starts no more. | **Experts were closed for up to 159 s, and 483 s if the heir was no holder.** We read, and didn't trace, that the one that it runs draws the rest back to it. This is a known bug. |

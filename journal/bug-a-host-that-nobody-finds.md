# A newcomer that outlives its contacts hosts experts that no client finds

Found by the tester of the fixes to custody. A newcomer joined, and seconds later all whom it knew died. Other members returned, and gave
the council up. It enrolled the newcomer and gave it two of eight experts, which clients still couldn't reach 138 s later. **It is open, with
no attempt yet.**

**Cause, a guess.** Its `status` showed no peers. It finds the council, but those connections don't join it to the others' DHT, so its listings reach nobody.

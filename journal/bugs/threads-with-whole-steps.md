# Threads that each run whole steps get PyTorch's error about in-place changes

**Found by** a tester of the Python client.

**The cause.** `SharedParameters.step` loads the newest parameters in place, as any optimizer does. Another thread's graph may still need the old ones, and its `backward` then raises.

**Tried.**

| | |
| --- | --- |
| Give each parameter new storage. | The error goes, but PyTorch keeps a leaf by reference. So the other thread's gradient was silently of the new weights: 1.9998 in place of 2. |
| Load nothing while a graph uses a parameter. | While any thread had a pass under way, no step loaded anything. With overlapping threads that is always. |

The error is better than either, so the bug stays open (`test_known_bug_a_thread_ends_its_pass_though_another_has_stepped`). Threads can share the passes, and one of them step once all have ended.

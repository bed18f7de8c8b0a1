# A second reading of the last changes

A reader who wrote none of them read the changes to code and tests from `ca65693d` to `db69b1c1`. **The reader was a model, so the verdicts are model-labelled.**

It found no way to lose a confirmed save, give a wrong answer or take wrong text from parquet's pages. It found nothing that would fail to build on Windows or macOS, but built for neither.

## The tests that changed

| test or judge | verdict |
| --- | --- |
| gaps between scores, in `history_report.py` | Stricter for large models and power cuts. It newly excuses the time in which a save has no running holder, when nothing can be scored. |
| unsaved ages, in the same judge | It counts no wait beyond the run's end. That is weaker, but it is what the report measures. |
| the upgrade story's floor | Stricter: the higher of two exports. |
| `plan` against the runs of 200 | The same quarter. It is now told those runs' share of routers. |
| llama.cpp's corners | The known bug moved from `<mask>` to `<gap>`, and `<mask>` has a passing test. |
| a slow holder's turns | 5 to 12 of 90, where it was 9 to 12, for a new rule. It now also requires that no save is put off. |
| tests of the rate, of gathering and of voters | New names and arguments only. |
| [a large expert shrinks](bugs/large-experts.md#still-open-it-shrinks-slowly), made a known bug earlier | **Weaker.** The bug is real, and its 900 s are unchanged. But the test stops at its first slow seed, so it would also pass if the expert never shrank, and it may never judge the export. |

## Mended

- `a_large_expert_shrinks_in_the_end_and_is_then_exported_as_trainers_see_it` plays that story with 2,700 s, the only limit that we tried. It passed on seed 1, which it keeps, and on 2, 3, 4 and 10.
- A lowered memory limit was first compared with a reading that included what [the allocator keeps](a-token-in-a-real-node.md). That could cost a cut for ten minutes. The peak then held the allocator at its slowest until the limit was changed again. Kept memory is now given back first. The test has the real allocator, but no whole node.
- The known bug of damaged logs expected words that a failure of its setup also has.

## Left open

Both were found by reading.

- **Complaints of a shard's owner count only if they come from the council's own members.** Hosts that have stopped training never complain. Where they are over half of a council, an owner that answers few trainers keeps its shard for as long as that is still saved. Followers count only owners and holders, so they meet this sooner. Counting outsiders moved 697 shards among 1,000 members, so the cure is rather to leave out of the total those members that don't train.
- **A handed-over expert may stay for 45 s over a lowered limit,** while its heir isn't listed or the rest of its group is still there. The guard cuts the plan every 15 s meanwhile, so the node may give up more than it must, and takes back one cut in ten minutes.

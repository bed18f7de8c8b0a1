commit: 2feb6277236b1e0dfe975f37050e144928bb7cdc

# The baseline

**Decision.** The baseline is the first version that ran from start to finish, with nothing held back. On `home` it
reached 2.75 bits per byte at the first sample, 20 s, and ended at 1.904, with 23,349 useful tokens/s.

It has the node, custody, the lab, `export`, `eval`, `generate` and the demo. It already has the preconditioned
optimizer, 4-bit rows, early saves and just-in-time pulls, because they were ready when the last of the rest was. Five
files in it fail `cargo fmt --check`.

This is `scenarios/home.toml`, seed 1, on `gcide.dict.dz`, on a 32-core machine that was also compiling. The report is
`docs/results/earlier/baseline-home-1.json` at `ac7df5c`.

| figure | value |
| --- | --- |
| time to 2.75 bits per byte, and to 3.53 | 20 s, 20 s: the first sample, at 2.578 |
| saved model at 540 s | 1.904 bits per byte; 4.67 with the experts reset |
| useful tokens/s | 23,349, where the links allow 115,692 |
| step p50, p99 | 2.19 s, 2.31 s |
| calls that succeeded | 99.9% |
| failover p99, unsaved age p99, repair p99 | 10.9 s, 12.8 s, 13.9 s |
| useful tokens in the 30 s after the crash | 89.7% of the 30 s before |
| visits to the top 5% of experts | 5.9% |
| wire bytes per visit | 241 |
| memory a node, p50 | 97 MB |
| unplanned exits, broken promises | 0, 0 |

We had estimated the best possible time at 200 s, so we suspected a leak. An independent scorer, written from
`docs/reference/model.md` and predicting each held-out byte from its prefix alone, agreed with the lab's: 2.179 ± 0.013 against
2.209, on another sample of the same text ([how](outside-check.md#is-the-loss-real)). The estimate had assumed Adam and
a plain embedding; [the optimizer's entry](optimizer.md) shows what each change was worth.

The saved model is scored every 20 s, so the time to 2.75 could fall no further, and later versions are timed to lower
losses.

The first end-to-end run, at `f583ee3`, before there was a README or a journal, reached 2.818 at 20 s and so took 40 s.

# A full disk cost a run its report

**Decision.** The lab tidies, writes the report, and only then writes the model. Once training is over, a failure of anything
but the report is a warning.

[The whole `loom`'s run](../the-whole-loom-again.md) ended with no verdict, because the scorer had no room for the model's 24 GB and
its error ended the command. Each of these stood between the run and its report in the same way:

| failure | now |
| --- | --- |
| writing the model, in `run`, `solo` or `demo` | Warns, and removes what it had written. |
| copying the tokenizer, or tidying | Warns. |
| the scorer can't read the record | The run is void. |
| Ctrl-C, even during the export | The report is written, and the exit code stays 130. |
| `--export` fills the record's disk, so that the lab aborts | An export without room is not begun. |

`nothing_that_fails_after_training_costs_the_report` puts a file in the model's way. We also ran `lab solo` on a disk of 3 MB: it
exited with 2 and no report before, and with 0 and both reports after. The second and third rows have no test.

The cost is that the last model stays in memory while the record is judged, which we have not tried at full size. A lab that is killed
still writes nothing, but its record is whole, and `lab check` judges that.

# Stale shards, missing shards and repeats went untold, and a full disk undid `init`

A trial of large runs found four faults in what surrounds the reading of a dataset.

| fault | cause | now | test |
| --- | --- | --- | --- |
| 14,000 rows were read of a dataset of 6,000, whose earlier upload lay beside it. | Nothing read `-of-N` in the names. | It is refused. Files' dates say when they were fetched, so they can't choose the newer set. | `two_uploads_of_a_split_are_refused` |
| 3 of 200 shards were missing, with no word. | The same. | A warning, since people fetch part of a dataset on purpose. A card's count of rows catches both faults under any names. | `init_warns_of_missing_shards_and_refuses_two_uploads` |
| `add-data` had a source read 77 times, with no word. | Only `init` warned. | So do `add-data`, `mix` and `extend`. | `every_order_that_has_a_source_read_many_times_says_how_many` |
| A full disk at 280 MiB removed all of them. | Every error discarded the work. | Only a fault in the data does. A failure to read or write keeps it, from the first whole volume on. | `a_failure_to_write_or_to_read_keeps_the_finished_volumes_and_a_fault_in_the_data_does_not` |

**Cost.** A dataset with many empty rows gets the card's warning though it is whole. Nobody counts each source's tokens, so the
warning of repeats takes the past to have had the mix of just before the order.

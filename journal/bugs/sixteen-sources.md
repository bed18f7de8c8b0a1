# Lost pieces couldn't be put back in a run of 16 sources

**Found by** a second tester of the operator's tools, at the start of the round.

**How it showed.** `add-data` of the same file was refused as a seventeenth source.

**Cause.** A repeat was recognised only after its manifest had been made.

**Fix.** It is built on fewer sources when there is no room, and refused afterwards unless it is a repeat.

**Test.** `lost_pieces_are_put_back_in_a_run_that_has_no_room_for_another_source`.

**Cost.** None.

# Held-out text was trained on at the edges of chunks

Found by a trial of other projects' users' reports. A tester found the same for held-out text whose short lines end
otherwise than the source's.

**Cause.** Each chunk was searched alone, and byte for byte.

**Fix.** A chunk comes with 1 KiB of its neighbours in the same file or lane, and all line breaks compare as equal. A
resumed build reads the same neighbours.

**Test.** `a_held_out_passage_across_a_chunks_edge_is_left_out`, `held_out_text_with_other_line_endings_is_left_out`,
`just_the_held_out_passage_is_left_out_wherever_the_edge_is_and_however_lines_end`.

**Cost.** Two more copies of each chunk. An earlier release's unfinished corpus is begun anew.

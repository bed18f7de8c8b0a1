# Rows of odd widths were not rotated

**How it showed.** The test of rows under 8 bits had come to check only widths of 64 and 512. With every width again, and one
outlier in each row, 4 bits left an error of 30% at a width of 100, where they should leave 10%. Equal rows all got the same
error, so it never averaged out. No preset has such experts, but `expert_width` may be any number, and so may a shard's columns.

**Cause.** A row was rotated in blocks of the largest power of two that divides its width, and not at all if that was under 8.

**Fix.** Unless such a block is 64 numbers or the whole row, the two ends of the row are rotated in turn, twice each. Each end is
as long as the largest power of two that fits, so they overlap. The error at 100 is now 9.4%.

**Test.** `rotated_rows_are_as_near_as_their_bits_allow_whatever_their_outliers_and_their_errors_cancel` has each width from 8 to
200, and 25 scales. The same measures, taken of the old code apart, were over the bound at 169 widths of 199 for 4 bits.

**Not mended.** Rows of under 8 numbers are still not rotated, and at one bit the errors of rows under 64 cancel less well. Both
get 8 bits unless `row_bits` says otherwise. That is no bug: it is the rounding that such a run has asked for.

**Cost.** Rows of those widths take four transforms where they took one or none; we didn't time it. Their bytes on the wire mean
something else, which is part of wire 5. Disks hold only 8 bits.

# `export --from-folders` took both halves of a split

Found by the third tester of the record. A council had been given up while it worked, and the organiser had yet to choose. An export
from all folders had the newer half's saves, with no warning, though the older half's were later.

**Cause.** The highest generation was taken to have ended any split.

**Fix.** If a folder of an earlier generation has a refusal of the highest, the export is refused, and names the smaller half.

**Test.** `the_folders_of_a_split_are_told_apart_until_the_organiser_has_chosen`.

**Cost.** None known. Halves that never met have written no refusal, and the newer is exported.

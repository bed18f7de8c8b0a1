# Test splits below `training_data` were trained on

Found by the third tester of clients. All of `training_data/wiki.{train,valid,test}.txt` were read.

**Cause.** A folder that is wholly named for a split outranked a word in a name below it.

**Fix.** A file is a test split if another's path differs from its own only in numbers, hashes and in having a word for training.

**Test.** `a_test_split_is_left_out_whatever_the_folders_above_it_are_named`.

**Cost.** None known.

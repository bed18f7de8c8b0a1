# A full disk counted as a voter's restart

**How it showed.** Seed 4100032: four of nine voters were away, and two of the others had had full disks. The five elected nobody
until the four came back. For a while the guide to the promises and the judge of stalls excused this.

**Cause.** A replica that can't write its log stops, and was started again from the disk, as unsure as after a crash.

**Fix.** If it was sure, the next one begins from its log in memory, and is sure too. That is what a crash just after the write
would have left, and it promises nothing more until the file has been written afresh. The guide has its old words, and the judge has no such excuse.

**Test.** `five_of_nine_voters_go_on_saving_after_their_disks_have_been_full` had no leader without the fix. The seed passes.

**Cost.** A copy of the council's state in memory while the disk is full.

**Tried against it.** By reading, the next replica sends no vote or acknowledgement before its file is whole, and can't campaign until then. But while the disk is full, the replica is stopped for nearly all
the time, and a census or a review heard nothing of its log. So after `order recover` a part went on from an older copy, although that voter knew of the last save.
The node now answers from the stopped replica's state. `a_census_waits_for_a_save_that_only_a_voter_with_a_full_disk_remembers` failed before on three seeds of five.
Someone else read that change and found no fault, but tried no new story.

## A witness with a full disk was said to be away

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** Five members restarted, and one's disk had filled. Every `status`, its own too, said that it must return, and offered `give-up --all`.

**Cause.** A witness that can't write can't promise, and the outage didn't tell it from an absent one.

**Fix.** The outage names it as running, and says that freeing space is enough if it is.

**Test.** `a_witness_with_a_full_disk_is_not_said_to_be_away`.

## It held up the restart

Five witnesses must all promise, and a promise that is only in memory would be forgotten at the next crash.

**Fix.** A full disk still takes an empty file. So a witness that can't write its record syncs one whose name is the promise, and is bound by that after a crash.
It is no voter of the new era. A candidate counts such witnesses only if it needs them, and if the others are a majority, since they can't sign marks.
A disk that refuses even that is named in `status`, as before.

**Tests.** `a_witness_with_a_full_disk_holds_up_no_restart` failed before, and `a_promise_that_a_full_disk_has_taken_binds_after_a_power_cut` reads one back. The test of the words now
has a disk that refuses even that. The tester's script passes on a full tmpfs, which is the only real file system that we tried. The testbed's full disk now takes empty files too.

**Cost.** One more listing of the folder for each council at a start.

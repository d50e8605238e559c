# copy-fills-disk-with-erased-rows

**Found by** the tester of storage (a model).

**How it showed.** A follower with 480 MiB of states and 270 MiB free was away while those jobs ended and as many arrived. Its copy grew to fill the disk, and it exited at every start.

**Cause.** A copy begins as hard links to the replica's own rows, and deletes what differs by writing tombstones. The new rows had other keys, so no compaction reached the old ones. Dropping the replica's own data freed nothing, since the copy held the same files.

**Fix.** When the disk is short, the copy stops fetching until the replica has dropped its own data, compacts itself once, and goes on. The order matters: compacting files that are still linked elsewhere only takes more room.

**Test.** `CopyTest.aCopyThatIsShortOfRoomGivesBackWhatItHasDeletedBeforeItFetchesMore`, which failed before the fix.

**Cost.** On a short disk, one more comparison and one compaction.

**Turned down.** Deleting the copy after a full disk. The replica has dropped its own data by then, and would fetch all of its history again.

**The tester of the fix** replaced a ninth of 357 MiB of rows with 100 MiB free, and the replica caught up in 6 s.

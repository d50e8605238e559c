# bad-sector-is-never-repaired

**Found by** the tester of storage (a model). The tester of the first fix showed the same for RocksDB's `MANIFEST` and the file `state`.

**How it showed.** One block of one table read as `EIO`, which is how btrfs and ZFS report any flipped bit. The replica exited at every start, and set nothing aside.

**Cause.** Only a wrong checksum or a missing file counted as damage.

**What was tried, and undone.** A read that failed was tried once more through a new descriptor, and counted as damage if it failed again. That repaired the bad sector, and [caused a worse bug](read-fault-condemns-majority.md).
Waiting for the next start before the verdict only asks for a longer fault. No test of the disk alone can tell one bad block from storage that all replicas share and that is failing for a while.

**Fix.** The group can tell. An I/O error ends the replica, which notes the error's text. The next start reads through the files that the text names, whatever their kind.
If one still fails, it sends an *inquiry* before it opens anything. A leader answers only once it has committed a new entry, which the asker cannot have helped with, so a majority has all that the asker ever stored. Only then is the data set aside, or [if all the others are whole](bad-sector-and-a-restart-stop-the-site.md).
With no answer in 10 s it keeps the data, and starts or fails as before. So a fault that a majority shares, however long, sets nothing aside.
A copy on its way in needs nobody's word, and is salvaged. A source whose rows cannot be read now says so, as it does of a wrong checksum, and no longer ends.

**Turned down.** Running on a blank directory until a leader gave it a floor. It would have answered surveys as a lost disk while its own might be sound.

**Tests.** `BadSectorTest`, with a real `EIO` from `/proc/self/mem`, and `StandingTest.anInquiryIsAnsweredOnlyOnceTheOthersHaveCommittedWithoutTheAsker`. In the model, `WITHOUT=Spared` takes any leader's word, and a term gets two leaders.

**Cost.** One more start before the repair, and one new message, which a leader of 0.3.0 ignores. While a file is unreadable and the others have no leader, each start waits 10 s.

# dropped-log-hides-a-return

**Found by** `lab/models/suspension.cc`, in a random walk, once it had the rule for dropping a log. Rank 1. The same story then lost a commit on the real Raft code, with simulated disks. It was not shown on processes.

**How it showed.** C is suspended, and returns. A and C commit more, so B needs a copy, and drops its log. A restarts on a disk from the time of the suspension.
A's survey hears B, whose log is empty, and so goes by its own, which says that C need not be asked. B's next survey goes by A's too. They elect A, and what A and C had committed is lost, though only one disk was.

**Cause.** A dropped log holds no entry that the others lack, but it was the only evidence within reach that C counted again. By reading, 0.3.0 has the same hole.

**Fix.** Before it drops its log, a replica stores whom its standing named. Until its new log has passed the old one, surveys rank it by the old one's end and wait for those members. The floor still comes from real logs, so that it can be reached.

Two more ways to forget a dropped log were closed with it.

| What | Fix | Test |
| --- | --- | --- |
| A vouch for the true disk, after a restart, left a floor of zero. The model then had two such replicas elect a leader by the founders' membership | A vouch goes no lower than the dropped log's end, unless every replica has answered | `StandingTest.aVouchDoesNotMakeADroppedLogCountAsAWholeOne`, `WITHOUT=KeptEnd` |
| The term and vote were written again only after the old files had been deleted, so a crash in between left a disk that was truly lost | The file is moved back first, and the next start finishes that | `DiskTest.aCrashWhileOutdatedDataIsDroppedKeepsTheVote` |

**Tests.** `SuspensionTest.aDroppedLogStillShowsThatItHasReturned`, and `WITHOUT=KeptMembers`. The exhaustive searches of two entries could not reach it, since it takes three. The Raft simulation never met it.

**Cost.** Two lists in the file `state`, which 0.3.0 ignores. To give up a dropped log's entries while another replica is silent, an operator must now empty that replica's directory before the vouch.

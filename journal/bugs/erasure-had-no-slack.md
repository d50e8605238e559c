# erasure-had-no-slack

**Found by** adding up the waits of an erasure, after the sweeper had gained two of them. No run broke the promise.

**How it showed.** An erasure could take 290 s plus its own work, where 300 s are promised. Release 0.3.1 could take 270 s.

**Cause.** While a member is away, a zone keeps each segment of its log for 150 s. It looked at that age only when it compacted the log, which may be a minute later.

**Fix.** A replica checks the age every 10 s.

| The longest wait, s | Before | After |
| --- | --- | --- |
| In the open segment | 60 | 60 |
| Kept for the member | 150 | 150 |
| Until the age is checked | 60 | 10 |
| Until the last sweep has ended | 10 | 10 |
| The sweep | 10 | 10 |
| In all | 290 | 240 |

Keeping the log for only 100 s would have given the same slack. But a replica that reboots would then more often need a copy.

**Tests.** `StorageTest.anExpiredLogIsErasedWithoutWaitingForACompaction` failed without the fix.

We also ran real processes with default settings, and killed one of the sender's followers. For 130 s we created jobs and moved them at once: 56 with states of 300 bytes, and 56 of 20 KB. Every 2 s we searched the other two replicas' files.
Each state was gone 160 to 218 s after its move. That build also swept so small a zone within a second. The worst case has not run with a million jobs.

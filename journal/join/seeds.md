# Running both lines' faults together

Neither line had run takeovers, recoveries, restores, true disks and reboots in one seed.

## What now meets

- Clock faults meet a shard's recovery at any time. Forks and lies happen before and after one.
- A restore waits until a recovery has ended. Before, it was left out. True disks may come back during one.
- Three in ten of the seeds with disasters start at format 6, and are finalized under load first.

A zone is still not restored *during* a recovery, since both copies of a record may then be lost. We tried 400 such seeds. The checks cannot judge them, and 17 failed. Of the two whose traces we read, one had lost both copies, and one led to the write-off's bug below.

## Findings

| Problem | Fix | Test |
| --- | --- | --- |
| [A late Seal used up a standby's copy](../bugs/void-seal-uses-up-a-standby-copy.md) | No Seal uses a copy from a later epoch | `TakeoverTest.aSealThatArrivesAfter…` |
| [A write-off ended too soon, or never](../bugs/write-off-misjudges-an-unread-seal.md) | A failed read differs from an empty one | Two in `TakeoverTest` |
| A job that had only passed through a lost zone stopped | The sender brings its copy of the Admit with its Seal | `RecoveredSinkTest.aJobThatOnlyPassedThrough…` |
| An excused zone never reported, since refusals of its other calls always closed the link as the report was due | It tries in each tick | `…anExcusedZoneReportsThough…` |
| A zone's recovery waited for ever. The recovered shard kept the zone's old keys until it had judged every record, and one was on a refused branch | It is enough that the shard serves, and the zone has offered them all | `…aRecordThatWaitsForAnExcusedZone…` |

Still open: [a stale probe](../bugs/stale-probe-delays-every-step.md), and [two stuck jobs](../bugs/jobs-stuck-after-restores-with-new-keys.md). The other failures were [faults of the checks](../changed-tests/0.5.0-seeds.md).

## Wrong guesses

- Counting the report's pause from the reply also ended the starvation. But it slowed each report, and two scripts of `RecoveredSinkTest` depend on which zone comes first: `aReceiverThatHasResumedTheJob…` and `itIsRefusedIfItsWrite…`.
- The write-off's hang showed only if the move's receiver was also a standby. Other receivers look at the job only when reminded.

# Seeds in which disasters meet

**The problem.** About 5% of ordinary seeds had a takeover. Recoveries of the sink ran only in `RecoverySeedsTest`, which has no standbys, restores or write-offs. So no seed had both a takeover and a recovery.

## What the seeds do now

Three seeds in ten name standbys for nearly every zone, run for at least 25 s, and order a takeover early on. Half of those have two or three shards, and half have live jobs.
Six in ten of them also destroy a shard once or twice, while its off-site log is behind (`SinkLosses`). Restores and write-offs are as likely in them as in any seed.

| Of 20,000 seeds | Reached it |
| --- | --- |
| A standby took a job over | 3,810 |
| A sender took a job back | 2,661 |
| A shard was recovered | 3,511 |
| A zone was excused from that recovery | 1,735 |
| A Takeover was lost with the sink | 513 |
| A zone found that it had been restored | 1,461 |

A seed took 160 ms of CPU in that run, on a very busy machine. The old seeds were not timed beside them.

## The runs

| Seeds | Code | Failed | Bugs in the product |
| --- | --- | --- | --- |
| 1 to 16,000 | While the seeds were being written | About 40 | [A void record hid true ones](../bugs/void-record-hides-true-ones-from-a-recovery.md), [a reused number](../bugs/recovered-sink-reuses-an-absences-number.md), [a false dispute](../bugs/taken-over-move-hears-disputed.md), [a missed eviction](../bugs/taken-over-job-escapes-eviction.md), and [lost time](../bugs/one-slow-clock-drags-every-schedule.md) |
| 1,000,001 to 1,020,000 | 117393b8 | 5 | [A void pause was called done](../bugs/void-pause-is-called-done.md) (1006696), and [an Abort blocked a takeover](../bugs/untold-abort-blocks-a-takeover.md) (1016139) |
| About 4,500 from 2,000,001 | 6d1c8188 | 1 | [A carried record is lost](../bugs/carried-record-is-lost-with-the-sink.md) (2002664) |
| 4,000,001 to 4,020,000 | f26b1029 | 5 | [A Seal was sent for ever](../bugs/forgotten-seal-is-sent-for-ever.md), [a disputed move was made](../bugs/disputed-move-is-made-on-a-repeat.md), [a refused record hid true ones](../bugs/void-record-hides-true-ones-from-a-recovery.md), and [a Takeover followed a lost Admit](../bugs/takeover-follows-a-lost-admit.md) |
| 1 to 20,000 | 12a47ae7 | 1 | None. In 11547 the simulator ran a suspended machine, which paid a step early |
| 1 to 20,000 | 39bdcc34 | 0 | |

No bug in the product paid a step twice or early. The other failures were mistakes of the simulator, and the checks that changed for them are [listed](../changed-tests/seeds.md).
All of these bugs are fixed. **The clean run used seeds that had been run before.** Every fresh range has found bugs, so expect more.

Four of the first eight bugs have one shape. A job comes back to a zone, or passes through it, while that zone still has void records from before a Takeover. Look there first for more.

## What the seeds still leave out

- No site is restored while a shard is being recovered. One can be restored before or after.
- A zone is excused from a recovery only if the shard lacks none of its records. So no seed has a Takeover that voids records which the old sink had confirmed.
- A seed with a recovery has no lying zone and no `ClockFaults`, and the new replicas run on the old machines' clocks.
- No seed takes a zone over by silence, since that needs 180 s.

## Planted bugs

A change to the seeds changes which of them catch each planted bug. None of the 500 fixed seeds caught `copy-counted-after-return` any more, so a script now does.

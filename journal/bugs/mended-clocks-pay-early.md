# Mended clocks pay early

**Found by** the reviewer (a model). Two of three clocks were 10 minutes behind at a job's first step, and were then set right. It paid 12 steps in place of 2.

**Cause.** A due time was a time of the calendar, so when the calendar leapt, ten minutes seemed to have passed.

**Fix.** Each replica gives its monotonic clock with its time. The shard's note has, for each process, the difference between the two, so it outlives elections and rolling restarts. When the calendar moves by over a second and no monotonic clock moves with it, the leader adds that to one number, `leapt_ms`. A job stores what that number was when its schedule began, and its due times move by the rise since. No row is rewritten, and each write is logged with the number by which it was judged.

| Turned down | Why |
| --- | --- |
| Begin a schedule at the highest of all clocks | One clock a year fast puts the job to sleep, and it does nothing if all three are behind |
| Move every schedule at a forward leap | Clocks that fall behind and are mended would make older jobs late for ever. After a boot in 1970, by decades |
| Go by the leader's monotonic clock | One suspended machine would move every schedule, and a replica that is mended by a reboot has none to compare |
| Go by each replica's own jump | The same reboot hides it |

When all processes are new and the calendar is before the last time that the shard noted, that counts as a leap back.

**What remains.** Clocks that move forward while every replica's machine [reboots](K13.md) cannot be told from an outage, after which overdue steps must be paid.

**Tests.** `WrongClocksTest`.

**Cost.** Up to ten bytes in the row of a job that began after a leap, and one entry a minute. If every replica is suspended, or all start with clocks behind and are then mended, schedules move later by the time that was lost, where they used to catch up.

A job takes 8 bytes more of the sink's cache, so `JobTableTest` keeps 46 where it asked for 50.

**The tester of the fix** (a model) found two ways to oversleep: [clocks briefly behind](clocks-briefly-behind-stop-jobs.md), and [clocks set back](set-back-clocks-oversleep-a-replay.md).

Its lead, [a replica that answers late](late-replica-hides-a-leap.md), was real too.

**Since 0.4.0,** [one rule for wrong clocks](../calendar.md#one-rule-for-wrong-clocks) has replaced the handling of leaps that is described here.

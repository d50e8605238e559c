# Clocks that are briefly behind stop jobs

**Found by** the tester of the [clocks' fixes](mended-clocks-pay-early.md) (a model). Two clocks fell an hour behind for 8 s, and a job that wrote meanwhile slept for the hour.

**Cause.** The wrong clocks agreed, so the wait had no cap, and a worker never asks again sooner.

**Fix.** While the calendar stands set back from where a job's schedule began, the job waits only until its step is due by elapsed time, and then asks every 5 s.

**Test.** `WrongClocksTest.whileClocksAreBehindAJobPaysOnTime`.

**Cost.** Those early writes. A step can be up to 5 s late after the mend.

**Since 0.4.0,** [one rule for wrong clocks](../calendar.md#one-rule-for-wrong-clocks) has replaced the handling of leaps that is described here.

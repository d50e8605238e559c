# A dispute among clocks makes a job oversleep

**Found by** the tester of payments (a model). A job was replayed in the few seconds for which no majority of the clocks agreed. Its next step was 24 s late, long after all was well.

**Cause.** The wait was counted by a calendar that was an hour behind, and capped at the step's whole delay, as if it had just been paid. A worker never asks again sooner.

**Fix.** In a dispute, a wait is counted by the fastest clock. If that is the right one, the wait is right. If not, the write comes early, and is told to try again each second. Telling every job to do that from the start would multiply the sink's load by the jobs' period in seconds.

The simulator broke the first draft: when only the wrong clock had been heard lately, it was also the fastest, and a job slept for 19 hours. With less than a majority heard there is now no wait, and the step's delay is still a cap.

**Test.** `DueTimesTest.aRepeatThatMeetsADisputeDoesNotOversleep`.

**Cost.** More early writes during a dispute in which a clock is ahead.

**Since 0.4.0,** [one rule for wrong clocks](../calendar.md#one-rule-for-wrong-clocks) has replaced the handling of leaps that is described here.

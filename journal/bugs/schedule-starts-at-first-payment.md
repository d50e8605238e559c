# A schedule starts at the first payment

**Found by** the tester of payments (a model). A job that was created while its worker was down for 20 s paid 6 of the 19 steps that were due, and stayed 26 s late.

**Cause.** The sink began a schedule at the first write. The manual says that it begins when the job is created.

**Fix.** The leader logs the time with each advance, and a Create begins its job's schedule then. Advances do not wait for a round of the clocks, since moves would: each reading is brought forward by its greatest possible age, so the time errs late by a round trip among the replicas. The first step never waits for it. 0.3.0 logged no time with an advance, so its logs replay as before and its jobs keep their schedules.

A new leader holds advances until it has read the clocks. In a dispute it goes by a clock that has kept step with its own monotonic clock, plus the 3 s by which that may have drifted (`ScheduleTest.soAreThoseOfAJobThatIsCreatedWhileTheClocksAreInDispute`). If there is none, the sink does not know the time, and the schedule begins at the first payment. The zone's own time is not used, since it may be a day out.

**Test.** `ScheduleTest`. The simulator, the drill and the outside check had all counted from the first payment, and now count from the creation.

**Cost.** Jobs that are imported long before their worker starts pay what fell due meanwhile, at once.

**The tester of the fix** (a model) checked 55,280 payments through 56 faults, and found none early or doubled. Its checker had no lower bound on where a schedule begins.

**Since 0.4.0,** [one rule for wrong clocks](../calendar.md#one-rule-for-wrong-clocks) has replaced the handling of leaps that is described here.

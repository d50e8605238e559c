# The upgrade's stop shifts every schedule

**Found by** the tester of the operator's tools (a model), as a bug or a gap in the manual. After an upgrade from 0.2.0 with a stop of 20 s, a job that pays each second had paid 15 steps where the calendar gave 49.

**Cause.** A job from 0.2.0 has no schedule, and the sink begins one when its next step is paid. Read alone, 0.3.0's promise that no restart changes a due time would have it begin at the last old payment. We judged this twice, and **the code is unchanged**.

- **The data does not exist.** 0.2.0 stored no due time, and dated a payment by its leader's clock, which nothing checked. A stop of an hour, and no stop under a leader whose clock was an hour slow, leave the same rows.
  To make up for the first is to pay an hour of steps early in the second. That breaks the promise that one wrong clock makes no step early, and cannot be taken back. Trusting that date for one step, as the sink does, risks one delay at most.
- **These programs were promised the opposite.** Each such job was written for 0.2.0, whose manual says that a delay is pacing, and that after an outage a job "takes one step and resumes its pace, without a burst to catch up". A job that had been failed for months would pay them all at once.
  0.3.0 meant to keep that: its own `DueTimesTest.aStepAfterOneWithNoHashWaitsForTheDelayThatTheWorkerNames` asserts no burst.

No step is lost, and a job none of whose steps falls due in the stop keeps its times. [The manual](../../docs/sink.md#due-times) says where such a schedule begins.

**Turned down.** The sink could safely make up for the time between its own start and a worker's. That would leave the stop itself, and would still be the burst that 0.2.0 ruled out.

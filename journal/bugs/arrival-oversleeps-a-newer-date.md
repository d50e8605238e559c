# arrival-oversleeps-a-newer-date

**Found by** the simulator, and shown by the tester of known leads about zones (a model), on real processes.

**How it showed.** The sink's date jumped forward, a job moved, and it slept for ten minutes in its new zone.

**Cause.** It started before the sink had confirmed its Admit, when the receiver still had the old date. In 0.4.0 the leader wakes such a job once the confirmation brings the date. An election or a new stream made it forget to.

**Fix.** A job that starts before it is confirmed first waits for at most 10 s. The sink then says how long is left. That needs no memory, and works with every worker. The leader still wakes the job sooner when it can.

**Test.** `ScheduleTest.andOneWhoseZoneThenElectsAnotherLeader`, and the test before it.

**Cost.** One early write for most moves of jobs that are not due within 10 s. It was not measured. Those writes are suspected of stalling payments in a [drain over a narrow link to the sink](drain-outruns-a-narrow-link-to-the-sink.md). If so, have the Java worker correct its own wait, and cap only other workers.

**Turned down.** Holding the Start would give up the early start. Having the worker correct its wait would leave other people's workers as they were. Restarting each unconfirmed job after an election misses one that is confirmed while its worker is between streams.

Our first guess was that a relayed confirmation brings no date. A script of that guess passed with no change.

No tester has tried the fix yet.

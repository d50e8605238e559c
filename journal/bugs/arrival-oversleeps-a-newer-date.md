# arrival-oversleeps-a-newer-date

**Found by** the simulator, and shown by the tester of known leads about zones (a model), on real processes.

**How it showed.** The sink's date jumped forward, a job moved, and it slept for ten minutes in its new zone.

**Cause.** It started before the sink had confirmed its Admit, when the receiver still had the old date. In 0.4.0 the leader wakes such a job once the confirmation brings the date. An election or a new stream made it forget to.

**Fix.** The worker is the one that sleeps, so it corrects the wait. A Start carries the job's due time, and the sink's replies carry the date. If the date is over 3 s ahead of what some Start assumed, the worker cuts every first wait to fit (`FirstWaits`, from the unreleased work in d0b71365).
The zone need remember nothing. It still wakes the job when it can, for workers that ignore the due time. The Node example waits for at most 10 s at first, which is one line.

**Test.** `ScheduleTest.andOneWhoseZoneThenElectsAnotherLeader`, which was an expected failure with the same 5 s.

**Cost.** About seven bytes in a Start and in a batch's reply, and one pass over a worker's jobs after a jump. A worker of 0.4.0 can still oversleep.

**What failed.** Our first fix had the zone cap the wait of every unconfirmed job at 10 s. That works with any worker, and passed the script. But nearly every drained job then sent the sink an early write, and those [filled a narrow link](drain-outruns-a-narrow-link-to-the-sink.md).

**Turned down.** Holding the Start would give up the early start. Restarting each unconfirmed job after an election misses one that is confirmed while its worker is between streams.

Our first guess was that a relayed confirmation brings no date. A script of that guess passed with no change.

No tester has tried the fix yet.

# A job that moves just after the date jumps oversleeps

**Found by** the simulator, in 2 of 2,500 seeds, once they moved every clock. The job slept for ten minutes in its new zone.

**Cause.** The date jumped forward, and the job paid and got a due time in the new date. It then moved, and started before the sink had confirmed its Admit. The receiver still had the old date, so the wait seemed longer by the whole jump.

**Fix.** The worker is the one that sleeps, so it corrects the wait. A Start carries the job's due time, and every reply of the sink carries the date. An idle worker asks every 2 s.
If the date is over 3 s ahead of what some Start assumed, the worker cuts every first wait to fit (`FirstWaits`). The zone remembers nothing, so neither a new stream nor an election can lose anything. A date that comes only after a dispute among the clocks works too.

**Tests.** Three in `ScheduleTest`: the plain case, `andSoDoesOneWhoseWorkerThenDialsAgain` and `andOneWhoseZoneThenElectsAnotherLeader`. The last two failed with the first fix, below.

**Cost.** Seven bytes in a Start and in a batch's reply, and one pass over a worker's jobs after a jump.

**The first fix was half of one.** The leader kept the time at which each job would wake, and started the job again if the sink's confirmation showed that to be too late.
Seed 915994, 1 of 20,000, had the worker dial again between the Start and the confirmation. The leader then rebuilt the placement from the worker's list, and forgot the time.
Our first guess about that seed was that a relayed confirmation brings no date. A script of that guess passed without any change.

**Turned down.**

- A limit of 10 s on every first wait would add an early write to most moves. The example worker in Node does take this way, since it is one line.
- Holding the Start until the confirmation would give up the early start.
- Starting a job again when the sink calls it overdue and its worker does not. The zone asks about 256 jobs a second, which is an hour for a million. And a job in a long replay would be started again for ever.

**What remains.** A worker of 0.3.1 ignores the due time, so it can still oversleep, and its job then shows as overdue.

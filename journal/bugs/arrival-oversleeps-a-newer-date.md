# A job that moves just after the date jumps oversleeps

**Found by** the simulator, in 2 of 2,500 seeds, once they moved every clock. The job slept for ten minutes in its new zone.

**Cause.** The date jumped forward, and the job paid and got a due time in the new date. It then moved, and started before the sink had confirmed its Admit. The receiver still had the old date, so the wait seemed longer by the whole jump.

**Fix.** The sink's confirmation brings the date. The zone then computes the wait again, and starts the job again if it would sleep over 3 s too long.

**Test.** `ScheduleTest.soDoesOneThatStartsInAZoneWhichHasYetToHearThatTheyWereSetForward`, which failed before.

**Cost.** One number for each placed job.

**Turned down.** A limit of 10 s on such a first wait would add an early write to most moves. Holding the Start until the confirmation would give up the early start.

**What remains.** A confirmation has no date while the sink's clocks are in dispute. The job may then sleep for up to ten minutes, and shows as overdue.

**Open: a second way,** in 1 of 20,000 seeds (`OpenSeedsTest`, seed 915994). The worker dials again between the Start and the confirmation. By reading, the leader then rebuilds the placement from the worker's list, and forgets when the job wakes. An election would do the same.

Our first guess was that a relayed confirmation brings no date. We had the zone compute the wait again for each job that the sink calls overdue. The seed still failed, and a script of that guess passed without the change, so we took it out.
A rule that needs no memory would be better: start a job again when the sink calls it overdue and its worker does not.

# confirmed-job-dies-before-its-copy

**Found by** the check of a record of clients' calls (a model), and admitted by the manual of 0.5.0.

**How it showed.** Callers created jobs in a zone with standbys, and moved others there from a zone with none. The zone was destroyed. The jobs of the last second had been confirmed, and had no state anywhere.

**Cause.** A create was answered before its copy existed, unless the caller asked to wait. A sender without standbys erased the state as soon as it heard the Admit.

**Fix for creates.** A zone that names standbys answers once the copy is stored, unless the caller opts out. Such a job is copied at once, and not with the next batch, which could be 500 ms later.
The zone answers `unprotected` as soon as no standby can take the copy, or after 10 s. Waiting for two minutes, as `wait_for_copy` does, would have made every create time out while a standby is down.

**Fix for moves.** From format 8 such a sender [lends the state](../lent-states.md).

**Tests.** `StandbyCopiesTest.byDefaultACreateWaits…` and `LentStateTest`. Each fails without its fix.

**An import.** Eight imports of 10,000 small jobs took turns, with all 11 processes on four cores of a busy machine and no link delay. After a first run of 15.8 s, which included the JVMs' warming up, those that waited took 9.6, 7.7 and 6.5 s. Those that did not took 7.3, 7.6, 5.7 and 5.4 s. So waiting costs about a quarter.

**Cost.** A create takes a round trip to the standby, one from there to the sink, and two commits more. A sender without standbys writes and erases one more row for each job that it sends to a zone with standbys. The state leaves its disks a few seconds later, or 75 s at most.

# confirmed-job-dies-before-its-copy

**Found by** the check of a record of clients' calls (a model), and admitted by the manual of 0.5.0.

**How it showed.** Callers created jobs in a zone with standbys, and moved others there from a zone with none. The zone was destroyed. The jobs of the last second had been confirmed, and had no state anywhere.

**Cause.** A create was answered before its copy existed, unless the caller asked to wait. A sender without standbys erased the state as soon as it heard the Admit.

**Fix for moves.** From format 8 such a sender [lends the state](../lent-states.md) for 40 s.

**Tests.** `LentStateTest`, which failed before the fix.

**Cost.** Such a sender writes and erases one more row for each job that it sends to a zone with standbys. The state leaves its disks 40 s later.

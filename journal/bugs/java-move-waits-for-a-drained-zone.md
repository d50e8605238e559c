# java-move-waits-for-a-drained-zone

**Found by** the tester of clients (a model).

**How it showed.** A long-lived client waited 60 s for a stopped zone that the job had left, and failed.

**Cause.** It remembered where it had last moved each job, for ever, and looked again only when that zone answered.

**Fix.** The memory is gone. Each move asks the sink.

**Test.** `MoverTest.aJobIsMovedFromWhereItIsAndNotFromWhereItWasLastSeen`, which failed before the fix.

**Cost.** A round trip to the sink for a client's second and later moves of a job.

**Turned down.** Asking the sink only once the zone is slow comes too late: that zone may have sealed this very request, and cannot say so.

# A restored zone looks well, and creates a forgotten id again

**Found by** a tester who played an operator (a model), on real processes.

**How it showed.** A zone was restored from a backup that was older than one of its jobs. The job paid nothing, and 80 s later `status` still called every site well. Creating that id again printed "Created", and the new job was disputed and never paid.

**Cause.** A zone learned of a restore only when the sink refused one of its records. It writes no record of a job that it has forgotten. Peers compare its tree only once a minute, and raise an alarm only if they had fetched a checkpoint in the lost period.
The sink's answer to a reservation did say that the job had been created, but the zone looked only at whose id it was.

**Fix.** Shards and peers show a zone the newest things that it signed (Z2), and a zone refuses a create that the sink already has (Z3). See [the design note](../restored-zones.md).
One more way led to the false "Created": the forgotten Create reaches the sink after the reservation was answered. The second Create is then refused as a fork, and the caller now hears that.

**Tests.** `RestoredZoneTest.aRestoredZoneSaysSoAndRefusesCreatesAndMovesWhileItsJobsPay`, `aZoneDoesNotCreateAgainWhatItHasForgotten` and `norSaysCreatedIfItsFirstCreateReachesTheSinkLate`. `RollbackIT` follows the runbook on real processes. The planted bugs `restore-not-compared` and `forgotten-id-created-again` take the fixes out.

# worker-ignores-restored-zone

**Found by** the tester of operators' procedures (a model), and shown by the tester of known leads about zones (a model), on real processes.

**How it showed.** A zone's backup lacked only elections, so it was sound. Its worker took no order, and a new job and an arrived one paid nothing.

**Cause.** A worker ignores a lower term than it has seen, which fences deposed leaders. The zone was using its terms again.

**Fix.** A leader that sees a worker ahead of it first confirms that it still leads, which a deposed one cannot. It then numbers that worker's orders from the worker's term (`OrderNumbers`), with its own term in the sequence's upper half.

**Test.** `RestoredZoneTest.aWorkerObeysAZoneThatHasLostOnlyElections`.

**Cost.** One more barrier and inventory after each election, until the zone's term passes the worker's.

**Turned down.** Having the worker join under a new id would need a change in every worker, and a Reassign for each job.

No tester has tried the fix yet.

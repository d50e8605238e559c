# A drained zone is stopped with jobs sealed to it

**Found by** the tester of the core (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** The link between z01 and z02 is cut for 16 s, just as z02 seals five jobs to z01. Meanwhile z01 is drained for maintenance. The drain exits with 0 and no warning, so the zone is stopped. The five jobs run nowhere until it is started again. `status` fails, but `abort` needs z01.

**Cause.** A drain looks only at the zone's own jobs. `DrainCommand.awaitPeersKnowingItIsEmpty` leaves out silent links, and says nothing of them. The sink had all five Seals.

**Fix.** After a whole drain the command asks every other zone, silent or not (`PeersOfEmptiedZone`). It waits until none has a job sealed to the zone, and each has heard that it is closed or calls it silent. If some zone does not answer, it asks the sink for Seals. After its timeout it exits with 3, and says not to stop the zone.

**Test.** `EmptiedZoneTest`.

**Cost.** While a zone is down, a whole drain ends with a scan of the sink's heads.

**What stays.** Nobody knows of a Seal that only a stopped sender has. That job runs nowhere until both zones are up.

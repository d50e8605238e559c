# A drained zone is stopped with jobs sealed to it

**Open.** Found by the tester of the core (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** The link between z01 and z02 is cut for 16 s, just as z02 seals five jobs to z01. Meanwhile z01 is drained for maintenance. The drain exits with 0 and no warning, so the zone is stopped. The five jobs run nowhere until it is started again. `status` fails, but `abort` needs z01.

**Cause.** A drain looks only at the zone's own jobs. `DrainCommand.awaitPeersKnowingItIsEmpty` leaves out silent links, and says nothing of them. The sink had all five Seals.

**Left to try.** No fix has been tried. After a whole drain, ask the sink for jobs that are sealed to the zone, and wait for them or exit with 3. At the least, name each silent peer, and say not to stop the zone yet.

**Test.** None. The fault is in the command, and needs a running cluster.

# forgotten-hop-under-old-keys

**Found by** the simulator, in 1 of 20,000 seeds, and shown by the tester of known leads about zones (a model), on real processes.

**How it showed.** A job went from z1 to z2 and back before the sink had either hop. z2 was restored and changed its keys. The job never paid again, in the sound z1.

**Cause.** z1 had the only copies of z2's records, under a roster that the sink had retired.

**Fix.** z2 now [refuses that rotation](restored-zone-misses-its-restore.md). The runbook has the operator force one only once the other zones reach the sink.

**Test.** `RotationTest.aJobPaysThoughARestoredZoneForgotItsHopAndChangedKeys`.

**Still open.** A forced rotation can still stop such a job, and so can one in a snapshot of running machines that has not noticed yet. The write-off then lists it. `RotationTest.orHadNewKeysForcedOnIt` is expected to fail. An untried cure for a zone that knows of its restore is never to let a shard retire its old roster, unless that is revoked.

**Turned down.** This note used to propose that an old record counts if the bringer's own record descends from it. A thief of z2's retired keys could then forge a Seal to z1, and so take any job of z2. The sink cannot tell that from a forgotten hop.

The tester of these fixes (a model) made three rotations under moves, elections and a cut from the sink, and killed a zone in the middle of one. In that one run, only listed jobs stopped.

# rotation-gives-up-a-job-that-is-behind

**Found by** reading (a model), and shown in the simulator by the fixer of restored zones (a model).

**How it showed.** A job went from z1 through z2 to z3 before the sink heard of it. z1 revoked its keys, and was slow to bring its Seal again. Meanwhile z2 rotated its keys, and then died. The job never paid in z3.

**Cause.** The sink told z2 once that it lacked an earlier record. z2 took that for final, and let the sink retire the keys of z3's copies.

**Fix.** A rotation goes on waiting for a job that the zone has passed on, unless a written-off zone wrote one of its unconfirmed records.

**Test.** `RotationTest.orDiedWhileTheSinkStillLackedAnEarlierZonesRecord`, which failed before the fix.

**Cost.** Such a job keeps the old keys in force at its shard, and `keys rotate-signing` fails, until the gap is filled, its writer is written off or a key is revoked.

**Turned down.** Waiting for every job that is behind. A lying peer could then keep a zone's old keys in force, by sending it a Seal with nothing before it, and the zone cannot tell that from a late record. So if the zone has only aborted such a move, and then dies, the job waits at its sender until the zone is back or written off.

# write-off-outruns-a-late-receiver

**Found by** a script of the simulator, and on real processes by the tester of zones (both models). No release had it.

**How it showed.** z1 sealed a job to z2, and was declared lost while z2 was cut off from z1's standby. The write-off became final. The job was stranded, though the standby had its copy.

**Cause.** Only the standby tells z2 of such a Seal. Its rounds changed nothing during the cut, so after 7 s it reported that it had finished, and the shard keeps such a report.
The same stranded a job whose sender had the only copy of the lost zone's Admit, or the only state.

**Fix.** While a zone is declared lost, a standby has not finished if it needs a zone that is silent or does not reach the shard. It needs a move's other end, and every zone while it lacks a state. It also waits for a move's other end that is restored.

**Tests.** `TakeoverTest.aWriteOffWaitsUntilTheStandbyCanTell…`, and the three after it. Each failed before the fix, the last at one of its three times.

**Cost.** Such a write-off waits until that zone is heard, recovered or declared lost too. `status` names the standby, and not that zone.

**Not covered.** [A receiver that is not finalized](unfinalized-receiver-blocks-a-takeover.md).

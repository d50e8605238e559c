# ready-replica-lets-a-drain-stop-its-zone

**Found by** a reviewer of assumptions (a model), and shown on real processes. Rank 2.

**How it showed.** A follower on a slow link was 40 s behind, and passed `/readyz`. So a disruption budget let the other follower be evicted, and the zone's next create took 40 s.

**Cause.** Only the leader knew who lagged. `may-stop` asks it, and the probe did not.

**Fix.** The leader marks each request to a follower that lacks an entry which has been committed for a second or two. `/readyz`, `may-stop` and `status` share `ReplicaProblems.isCatchingUp`.

**Tests.** `StandingTest.aFollowerHearsFromItsLeaderThatItIsBehind` and `HealthTest.aFollowerThatHearsThatItIsBehindIsNotReady`.

**Cost.** A follower that lags in a burst is unready meanwhile. The mark waits behind the entries that are already on the slow link, so the probe fails that much later.

**Turned down.** Having the probe ask the leader needs a TLS connection for each probe, and has no answer during an election.

# omitted-readdressed-replica-cannot-start

**Found by** the tester of the fixes to keys (a model), on real processes. [The fix for omitted replicas](omitted-replica-does-not-start.md) had left this case.

**How it shows.** A replica of the sink had once been readdressed. Its removal failed, since the newcomer was not up, and the new description was handed out all the same. The site then restarted. That replica exited with "cannot listen on" its first address, and the others waited for it there. The sink had no leader, with every disk whole. A zone also lost its leader with no cold start, when only the other two restarted with that file, one at a time.

**Cause.** Raft knows a replica by its first address. Only the description maps that to the present one, in `Membership.present`, and the description no longer lists the replica.

**Fix.** When a readdressed replica is left out, the description keeps a line of text with its number and both addresses. The line stands beside the [signature](../signed-sites.md#where-the-signature-goes), ahead of the PEM in `tls_authority`, and is signed with the rest.
The replica listens by it and the others dial by it. They look it up by number, since a newcomer may take the first address. Raft is unchanged.

**Weighed, and not built.** 0.3.0 refuses a federation file with a new field. A file on each replica's disk is lacking at a newcomer. The replica's own log may omit it too, so it would have nothing to tell the others.

**Tests.** `OmittedReplicaTest.itListensAtItsPresentAddress`, which failed before, and `ChangesTest.whereRemovedReplicasHadMovedOutlivesAnAuthority`. On real processes the sink came back from a cold start, a zone kept a leader through the two restarts, and `replica remove` then finished.
Replicas, a worker and commands of 0.3.0 stored such descriptions, restarted with them, paid and passed an audit.

**Cost.** About 70 bytes of the description, for good, for each removed replica that had moved. Only this release writes the line and dials by it, and 0.3.0's `keys revoke-old-tls` drops it.
Without it, give the site's replicas and the operator a file that lists the replica, restart them, and finish `replica remove`.

**The tester of the fix** (a model) found nothing in cold starts and three rolling restarts under 777 moves. The line outlived a rotation and a revocation of authorities, and the Node worker, the Go verifier, curl, openssl and 0.3.0's programs all read past it. By reading, a follower's hint can name a newcomer that has an omitted leader's first address.

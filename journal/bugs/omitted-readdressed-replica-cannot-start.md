# omitted-readdressed-replica-cannot-start

Open. **Found by** the tester of the fixes to keys (a model), on real processes. [The fix for omitted replicas](omitted-replica-does-not-start.md) had left this case.

**How it shows.** A replica of the sink had once been readdressed. Its removal failed, since the newcomer was not up, and the new description was handed out all the same. The site then restarted. That replica exited with "cannot listen on" its first address, and the others waited for it there. The sink had no leader, with every disk whole. A zone also lost its leader with no cold start, when only the other two restarted with that file, one at a time.

**Cause.** Raft knows a replica by its first address. Only the description maps that to the present one, in `Membership.present`, and the description no longer lists the replica.

**Why it is open.** No fix was tried. Both the replica and its peers need the address before their stores are open, so it must come from a new field in the description or between replicas. That could not be tested in time, and the bug stalls a site but loses nothing.

**The way out.** Give every replica of the site, and the operator, the federation file from after `replica add`, which lists both the old replica and the newcomer. Restart the replicas, run `replica remove` again, and only then hand out the new file. On real processes this brought the sink back with no vouch. The tester found that it does not help to give that file to the omitted replica alone. With an older file on the three old replicas alone, the omitted one became leader, and the command refused its certificate.

**Test.** `OmittedReplicaTest.itListensAtItsPresentAddress`, marked as a known bug.

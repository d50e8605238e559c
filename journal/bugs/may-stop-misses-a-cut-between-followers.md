# may-stop-misses-a-cut-between-followers

**Found by** the tester of the public documents (a model), on real processes. Rank 2.

**How it showed.** The sink's two followers could not reach each other. `replica may-stop` let the leader stop, and the sink then served nothing.

**Cause.** Each other replica was judged only by how it followed the present leader.

**Fix.** Replicas already ping each other. Each reports those that have not answered for 2.5 s, and `may-stop` requires that some remaining replica is in touch, both ways, with a majority.

**Test.** `HealthTest.noReplicaMayStopIfThoseThatRemainCannotReachEachOther`.

**Cost.** None measured. A replica of 0.5.0 reports nothing, and counts as in touch.

**The same mistake elsewhere.** `status`, `/readyz` and `replica remove` did not look for such a cut. All four now go by `Fitness`. A follower cannot tell a cut from a stopped replica, so its `/readyz` then asks the leader whom that hears. `HealthTest` and `KilledChangesTest.noReplicaIsRemovedIf…` test these.

**What stays.** Nothing checks that a follower could reach the other sites as leader.

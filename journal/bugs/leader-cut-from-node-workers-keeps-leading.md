# leader-cut-from-node-workers-keeps-leading

**Found by** the tester of [an earlier fix](leader-cut-from-workers-keeps-leading.md) (a model). Node workers that reached only the sink's followers paid nothing for the whole cut.

**Cause.** A follower's evidence lapsed if it did not hear the workers for 1.5 s. Java workers knock that often. One that tries the replicas in turn waits seconds for the leader between any two.

**Fix.** For workers the evidence lapses after 20 s. It still ends as soon as the leader hears them.

**Test.** `IllLeaderTest.aLeaderHandsOverForWorkersThatOnlyTryEachReplicaInTurn` failed before the fix. In the script payments go on after 14 s.

**Cost.** A link that flaps can cause a needless election, if twice in 20 s a follower is reached and the leader is not.

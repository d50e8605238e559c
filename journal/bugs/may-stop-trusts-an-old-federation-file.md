# `may-stop` trusts an old federation file

**Found by** the tester of the operator's tools (a model).

**How it showed.** The sink had grown to five replicas, and two were down. With a file that listed three, `may-stop` said yes, and the sink then stopped.

**Cause.** It asked only the replicas in the file.

**Fix.** It takes the site's own description from the leader's answer, and asks again if that is newer.

**Test.** `OldFilesTest.mayStopCountsTheReplicasThatTheFileLacks`.

# omitted-replica-does-not-start

**Found by** the fixer of keys (a model), from a lead.

**How it showed.** A removal waited for a newcomer that never came. The federation file already omitted the old replica, as it does after a further `replica add`. That replica then refused to start, though Raft still counted it, and after a cold start the others waited for it.

**Cause.** A replica took its address from the file alone. One that the file omitted only asked whether it might [erase its states](K23.md), and exited with 2 whatever the answer.

**Fix.** The answers to that inquiry already list the members. If one lists this replica, it starts at that address, just as it would with the older file, and leaves when Raft lets it go.
If nobody answers in 10 s it exits with 1, so a service manager tries again. The sink's replicas now ask too, and erase nothing.

**Test.** `OmittedReplicaTest`, for a zone and for the sink.

**Cost.** A removed replica that can reach nobody is started again and again, until its unit is stopped.

One that had been readdressed needed [a further fix](omitted-readdressed-replica-cannot-start.md).

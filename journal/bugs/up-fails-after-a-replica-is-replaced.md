# up-fails-after-a-replica-is-replaced

**Found by** the tester of operators' procedures (a model).

**How it showed.** After the manual's example of replacing a replica, `up` failed for good.

**Cause.** It started and awaited the replicas and zones that it had founded, whatever the federation file said.

**Fix.** It leaves out removed replicas and written-off zones, and looks for the leader among all that are listed. A replica that was added by hand is still started by hand.

**Test.** `DownIT.upGoesOnWithoutAReplicaThatWasReplaced` and `RunbookIT.aJobIsDisputed`.

**Cost.** None.

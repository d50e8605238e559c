# A refused recovery had claimed the log

**Found by** the tester of the operator's tools (a model).

**How it showed.** The sink's `root.key` came from a backup, and others could read it. `ledger recover` exited with 2, which says that nothing changed. But it had claimed the log, so the old replicas halted when they came back.

**Cause.** It first read the keys after the claim.

**Fix.** `SiteKeys.planNewReplicas` checks the root key, the authority and the new directories, and making the replicas begins with that same plan. A failure after the claim exits with 3, and says that the log is claimed. It costs nothing.

**Test.** `RecoveryIT.checkThatAnUnusableKeyClaimsNothing`.

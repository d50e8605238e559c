# unreadable-federation-file-is-never-read-again

**Found by** the second tester of the operator's tools (a model). Rank 3.

It is [federation-file-read-only-once](federation-file-read-only-once.md), found apart, and shown by Prometheus keeping its old targets.

**Test.** `FederationWatchTest.aFileIsReadAgainThoughItsTimeIsTheSame`.

# A new leader confirms a description that the log lacks

**Found by** the tester of the operator's tools (a model).

**How it showed.** A revocation failed while the log took no writes, and succeeded after an election. The recovered sink served the revoked certificate.

**Cause.** Only the leader that had taken a description knew that it was unshipped. `standby set` succeeded on an unshipped note too.

**Fix.** The shard stores the position of each site's last change. A zone counts its standby note as known only once that is shipped. See [the design](../replies-wait-for-the-log.md).

**Test.** `UnshippedFactsTest.aNewLeaderConfirmsNoDescriptionThatIsNotShipped` and `aStandbyNoteCountsAsKnownToTheSinkOnlyOnceItIsShipped`.

**Cost.** A few rows, from format 8. Before that, every description waits for the whole log.

# leader-cut-from-workers-keeps-leading

**Found by** the tester of clients' histories (a model), after [failover.md](../failover.md) had listed it as left. Workers that reached the sink's followers, and not its leader, paid nothing for the whole cut.

**Cause.** `Hearing` counted only other sites' replicas.

**Fix.** Each site's workers are one more party to be heard, and so are its operators' streams. Auditors are not, so that a role which only reads cannot move a leader.
A new leader that some sites have found gets 10 s for the rest. Workers and operators do not earn it that time, or one that was cut off from every other site would have had it too.

**Tests.** `HearingTest.eachKindOfCallerThatNeedsTheLeaderIsHeardApart` failed before the fix. `IllLeaderTest` has the case of the new leader. In the script jobs pay and move during the cuts.

**Cost.** Such a cut now causes an election. A leader that hears one of a zone's workers counts as hearing them all, and single calls over HTTP or gRPC do not count.

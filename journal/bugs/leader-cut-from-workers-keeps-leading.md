# leader-cut-from-workers-keeps-leading

**Found by** the tester of clients' histories (a model), after [failover.md](../failover.md) had listed it as left. Workers that reached the sink's followers, and not its leader, paid nothing for the whole cut.

**Cause.** `Hearing` counted only other sites' replicas.

**Fix.** Each site's workers are one more party to be heard.
A new leader that some sites have found gets 10 s for the rest. Workers do not earn it that time, or one that was cut off from every other site would have had it too.

**Tests.** `HearingTest.eachKindOfCallerThatNeedsTheLeaderIsHeardApart` failed before the fix. `IllLeaderTest` has the case of the new leader. In the script jobs pay and move during the cuts.

**Cost.** Such a cut now causes an election. A leader that hears one of a zone's workers counts as hearing them all. A leader that only clients cannot reach still leads.

**The tester of the fix** (a model) found that it [missed the Node worker](leader-cut-from-node-workers-keeps-leading.md), and that its first version [counted operators, to the workers' harm](operators-blip-hands-sink-to-unreachable-replica.md).

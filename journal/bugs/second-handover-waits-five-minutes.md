# second-handover-waits-five-minutes

**Found by** reading, as a cost of [an earlier fix](handover-for-a-setting-never-ends.md). The tester of the sink (a model) showed [one form of it](shared-outage-uses-up-turns.md), which is fixed.

**How it showed.** The feed stops for up to five minutes if the only replica that can feed loses the lead twice, or if the database refused every replica's writes and then refuses only the leader's.

**Cause.** A replica is not offered the lead for its settings within five minutes of any invitation, whether or not it won.

**Why it stays.** That limit ends the elections which a faulty heir would cause. Without it, the term once rose by 353 in 30 s.

**Test.** `IllLeaderTest.aReplicaThatWasOfferedTheLead…` is expected to fail. It allows a minute for the second handover.

**Local changes that were turned down,** by reading.

- A new offer whenever a replica's equipment rises. That happens each time a failing leader steps down, since a follower only probes the connection. A database that refuses all writes would send the lead round for ever.
- A new offer once a follower's probe has failed and then passed. That would satisfy the test, but covers neither trigger above, since the probe passes throughout.
- Two offers in five minutes. The third would wait instead.

# Failures that others have had

Other systems that hand work over have failed in these ways, so each became a test.
Tests with no class named are in `KnownFailuresTest`. Scenarios run on real processes.

| | Where | What went wrong | Test |
| --- | --- | --- | --- |
| 1 | [Orleans](https://github.com/dotnet/orleans/pull/11030) | The loser of two activations kept running | `aWorkerPausedWhileItsJobMoved…`; `lab/scenarios/zombie-worker.jsonl` |
| 2 | [etcd](https://github.com/etcd-io/etcd/issues/11456) | A lock was granted after its lease had expired | `aStartOrderThatArrivesAfterTheJobHasLeft…` |
| 3 | [etcd](https://github.com/etcd-io/etcd/issues/15247) | A deposed, stalled leader revoked live leases | `aLeaderFrozenPastEveryTimer…`; `lab/scenarios/frozen-leaders.jsonl` |
| 4 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/68539) | Leases went to lagging replicas | `aDrainTowardsAStalledZone…`; `lab/scenarios/silent-destination.jsonl` |
| 5 | [CockroachDB](https://github.com/cockroachdb/cockroach/pull/34548) | A lease learned by snapshot skipped its side effects | `leadersThatKnowASealAndARefusalOnlyFromASnapshot…`; `StorageTest.aReplicaThatLearnedByCopy…` |
| 6 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/58505) | One lease blocked a drain | `aDrainEndsAndNamesTheJob…` |
| 7 | [Akka.NET](https://github.com/akkadotnet/akka.net/pull/8055) | Late confirmations made a handoff loop | `aMoveResolvesThoughEveryReply…`; `lab/scenarios/late-replies.jsonl` |
| 8 | [BookKeeper](https://github.com/apache/bookkeeper/issues/2614) | One lost fence request lost data | `OrderingsTest`; `lab/models/handoff.pml` |
| 9 | [BookKeeper](https://github.com/apache/bookkeeper/pull/4462) | Deleting a fenced ledger let its old writer in | `aRestartedSinkStillRejects…` |
| 10 | [ibc-go](https://github.com/cosmos/ibc-go/pull/5651) | Pruned receipts would have allowed replay | `replayingEveryMessageOfARoundTrip…` |
| 11 | [ibc-go](https://github.com/cosmos/ibc-go/commit/a0185df3953070ba5ebcb66735925449d1dbe729) | A refund could be repeated | `oneRefusalDeliveredManyTimes…` |
| 12 | [Hermes](https://github.com/informalsystems/hermes/issues/1918) | A restarted relayer delivered none of its backlog | `aNewLeaderSettlesEveryTransfer…` (3,000); `custody scenario timeout-race` (50,000) |
| 13 | [NATS](https://github.com/nats-io/nats-server/pull/7038) | A wiped follower elected a stale leader | `RestartTest.aReplicaThatLostACommitElectsNobody`; `lab/scenarios/lost-disks.jsonl`; `lab/models/restart.pml` |
| 14 | [Venafi's log](https://groups.google.com/a/chromium.org/g/ct-policy/c/ohtZ64gLN3I) | A restore led to contradictory signed roots | `RollbackIT` (one replica); `ContainmentTest` (a whole zone) |
| 15 | [python-tuf](https://github.com/theupdateframework/python-tuf/pull/974) | One key's repeated signatures met a threshold | `ForgeryTest`; `RosterTest.oneKeyCannotFillTwoSeats…` |

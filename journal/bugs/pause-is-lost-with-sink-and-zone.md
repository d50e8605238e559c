# pause-is-lost-with-sink-and-zone

**Found by** the tester of recovery (a model), on real processes.

**How it showed.** There were two shards, and z02 was the standby of z01.

1. Move the first shard's off-site directory away.
2. Run `custody job pause` for six jobs of z01. It says "6 paused".
3. Kill that shard's replicas, and all of z01.
4. Run `custody ledger recover`, `custody federation excuse z01 --accept-risk` and `custody takeover z01`.

The three jobs of that shard then ran in z02. The other three stayed paused. No step was paid twice.

**Cause.** A pause was acknowledged once the sink has taken its Reassign, which may not be shipped yet. Only the zone can bring it back, and a Takeover makes it void. By the same reasoning a retirement can be lost, but that was not run.

**Fix.** A zone acknowledges a pause, a resumption or a retirement only once the shard has shipped it. The change itself takes effect at once. A client that finds the job paused already reads it again with `once_shipped`.

The zone learns of shipping from its probes. Two other ways were turned down, and not built. If the shard held back its answer to the Reassign, the moves in the same request would wait for the storage. A separate call that waits at the shard cannot go through a relay, and makes the zone think that the shard is behind.

**Test.** `RecoveredLiveJobTest.aPauseOrARetirementIsAcknowledgedOnlyOnceShipped`. The planted bug `pause-before-shipped` takes the fix out.

# `offsite=none` cannot end a cold wait beside a dead replica

**Found by** a tester (a model), by reading. A unit test then showed it.

**How it showed.** A shard had lost its log's storage and one replica. The other two started with `offsite=none`, as the runbook says, and went on waiting for the log.

**Cause.** A shard gives its log up only once every replica says so, and the cold start's check went by the same rule.

**Fix.** The check now has [the database's rule](one-replica-gives-up-the-database.md): it does without the log once all replicas that answer say "none". It then waits for every zone. The shard still remembers the log, so no reader gets a payment that the log lacks until the last replica agrees or is replaced.

**Test.** `ShipperTest.aDeadReplicaKeepsTheLog…` fails without the fix.

**Cost.** Until then `status` fails, and the replicas keep the unshipped entries.

**Turned down.** Giving the log up on a majority's word. A replica that names the log could then lose it by answering late.

**The tester of the fix** (a model) saw such a shard pay, move and drain, and its readers wait until the replica was replaced.

# A restarted worker never finds its zone

**Found by** the tester of the core (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** A zone's three replicas are replaced one by one, and only the new replicas get the new federation file. The worker follows by itself, and `status` passes. At its next restart it dials the three old addresses for ever, and all the zone's jobs stop. It is connected to the sink, which has the new description.

**Cause.** A worker learns descriptions only from its zone's orders, and keeps none. Nothing reports the version of the file that a worker started from.

**Fix.** While a worker has no stream to its zone, it asks the sink for the zone's description once a second. It believes only what the zone's root key has signed.

**Test.** `WorkerTest.asksTheSinkForAZoneThatHasLeftEveryAddressInItsFile`.

**What stays.** A worker whose file lists no replica of either site needs the new file.

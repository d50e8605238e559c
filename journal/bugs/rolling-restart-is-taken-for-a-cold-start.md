# A brisk rolling restart of the sink is taken for a cold start

**Found by** the tester of the core (a model), in a random run. A zone's replicas were down, and the sink's were restarted one at a time, each as soon as every `/readyz` said 200. In 3 of 4 rolling restarts all payments stopped for 11 s, and that zone's jobs until its replicas were back. Nothing was lost. It came with the fix of [K10](K10.md), and was never released.

**Cause.** A start is warm if a majority of the processes is in the shard's note. A restarted replica enters the note once the leader has read its clock, which an idle leader does every 200 ms. But it was ready before that. If the leader left in between, its heir knew one process of three.

**Fix.** A replica says `unnoted` until it has applied a note that has its own process. Meanwhile `/readyz` fails, `status` counts it as catching up, and `up` waits. The rule for a cold start is unchanged, so none can pass for warm. Nothing is awaited where no note will come: a shard with a replica of 0.3.0 has none, and a halted one is exempt. A learner was not ready before either.

**Tests.** `SinkMachineTest.aRestartedReplicaIsUnnotedUntilItAppliesANoteThatHasItsProcess` and `noNoteIsAwaitedBesideAnOldBuildOrAfterAHalt`, and `HealthTest.aFollowerWhoseStartIsNotLoggedIsNeitherReadyNorASpare`. The tester's script now finds no cold start in 8 rolling restarts.

**Cost.** A restarted replica of the sink is ready about 200 ms later. `ReplicaInfo` has a new field. A leader that crashes before it has logged a restarted replica still causes a cold start, since two of the three then restarted together.

**Not tried.** A leaving leader could wait for the note instead, but that would not help one that is killed.

**The tester of the fix** (a model) found 16 rolling upgrades from 0.3.0 warm, with a zone down, and [one gap](ready-while-replaying-to-the-first-note.md). By reading, about every 30 restarts the note drops a live process, whose `/readyz` then fails for a moment.

# frozen-leader-serves-a-restored-majority

**Found by** the [joined simulation](../joined-simulation.md), in its first 40 seeds. With SIGSTOP alone, real processes started cold as they should, probably because the later term's messages were waiting in the stopped leader's sockets. Once the leader was cut off too, [they showed it](../promises/last-fixes.md): it served 110 lists with 14 of 148 payments.

**How it shows.** A shard's leader is frozen, as on a suspended machine. The other two replicas elect a leader and pay. They are then restored from a backup that is older than that election. The frozen leader wakes, and the two follow it. It commits payments and lists them with no cold start's check, so lost steps can be paid again until a caller shows a lost mark. A leader that is only cut off does the same, but it steps down within seconds, which is too soon for a real restore.

**Cause.** Each gate relied on the other. The sink checks for a restore once in each term. Raft lets a term go on for as long as a majority acknowledges it, and a pause adds no ticks to the leader's timeout. The restored replicas had forgotten the later term, so nothing ended the old one.

**Fix, first part.** A replica's answer to a survey says whether it is restarting too, and whether it leads. If most voters are restarting and one may lead, the floor takes the next term. The old leader then commits nothing more. Raising a term is always safe in Raft. A replica of 0.3.1 says neither thing, so the fix is whole once every replica runs this release.

**Fix, second part.** After the first part, 7 seeds in 1,000 still failed. In those that were read, the old leader heard a restored replica's clock before it learned of the new term. It appended a note with that replica's process. Its log was then the longest, so it won the election and committed the note. Now two of three processes were logged, and the start looked warm. A leader that has resumed now takes a new process's answer only after a barrier.

**What failed.** Delaying only the note, and giving the reading to the calendar at once. The calendar ignores a process that is not logged, so it lost the round, and five tests of the gate and the clocks failed. Delaying the whole answer looks like a slow network, which the calendar already handles.

**What was left** became [frozen-leader-after-a-vouch](frozen-leader-after-a-vouch.md).

**Tests.** `RestartedMajorityTest` and `GateTest.aNewProcessIsLoggedOnlyOnceAMajorityHasConfirmedTheLeader`. Without the first part, 7 of the 40 seeds of `JoinedSimulationTest` fail. Those 40 do not reach the second race.

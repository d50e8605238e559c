# healed-cuts-block-handover

**Found by** the tester of the core (a model), as a hole in [an earlier fix](leader-cut-from-workers-keeps-leading.md). Rank 2.

**How it showed.** Twice the sink's leader lost one zone's workers, handed over, and the cut healed. The third leader then lost a third zone's workers, and led on. That zone paid nothing.

**Cause.** So that lasting cuts do not send the lead round, a replica remembers for five minutes whom it missed, unless it hears them. But callers that have a leader say nothing to a follower, so no heal was ever noticed.

**Fix.** A caller opens a standby at the replica that it has left, and that call arrives when the cut ends. It now clears the memory. It does not count as being heard, which would say that the caller lacks a leader.
Some workers, such as the Node example, open no standbys. So a leader that loses a party which it had heard in its own term also gives way to an heir that remembers missing as many. If the heir then finds that its own cut has not healed, it gives the lead back. Each replica makes one such guess in five minutes.

**Turned down.** Forgetting after some seconds, and for longer each time. It needs no evidence, but under lasting cuts the lead would go round again.

**Tests.** `IllLeaderTest.cutsThatHaveHealedUnnoticedDoNotKeepALeaderThatLosesOtherWorkers` failed before. `aStalledLeaderHandsOverToAReplicaThatIsReachedAgainByThoseItMissed` and `HearingTest.aFollowerLearnsFromAStandby…` show the standby's part. In the script the third zone pays again after 3 s. With the third leader slowed in place of the third cut, it hands over in 1 s.

**The tester of the fix** (a model) broke its first form, in which no trade was ever undone. With one replica down and another cut from z01's workers for good, a 15 s cut of z02's Node worker handed the lead to the cut-off one. It stayed there after the heal, and z01 paid nothing.
`IllLeaderTest.aSecondCutLeavesTheLeadWithNoReplicaWhoseFirstOneLasts` failed on that form. It also failed on the second, which the next tester (a model) broke with two such cuts: a heal let the sound replica trade again, while the other had spent its way back.

**Cost.** If the heir's old cut has not healed, two elections are wasted, and its zone pays nothing for the 10 s between them. Only one such unnoticed heal is guessed at by each leader in five minutes. The heal of a cut from workers with no standbys still goes unnoticed for five minutes, in which that replica is no heir to a leader that is only slow.

## The forgotten cut

**Found by** the same tester, who let the lasting cut grow older than five minutes. The cut-off replica had then forgotten it, so it took the lead at the next short cut and never gave it back, and z01 paid nothing for the 45 s that were watched.
The fixer of links (a model) found by reading that the same goes for a replica that was cut off as a follower or has restarted, however young its cut.

**Cause.** The way back was open only to a replica that remembered its own cut.

**Fix.** The way back now depends on the heir's cut, of which its reports say one of three things. It is *new* if it began in that replica's term, and *old* if before. A leader with an old cut gives way to an heir with a new one, which is likelier to end.
Its own then counts as *lasting*, and nobody trades with it for five minutes, unless it hears those it missed. Each way back makes one more cut lasting, so the lead comes to rest.

**Tests.** `IllLeaderTest.norOnceThatReplicaHasForgottenItsCut` and `norIfItWasCutOffAsAFollowerAndNeverKnew` failed before. `cutsThatBeginUnderOneLeaderAndLastDoNotSendTheLeadRound` shows the rest.

**Turned down.** Never forgetting: a replica whose cut had healed unnoticed would never again relieve a slow leader. Remembering for longer, for trades alone: that misses the replica that never led.

**Cost.** One more field between replicas, which older ones ignore. Where every replica has a lasting cut, one more election. While every replica that is up is cut from someone, none can know which cut will end first. If it is the follower's, and its workers open no standbys, the other zone still waits for up to five minutes. Before, that wait fell on the case in which the newer cut ended first, and it now falls on the other. `IllLeaderTest.theLeadGoesToAReplicaWhoseOlderCutHealsFirst`, marked as a known bug, shows it.

# removed-damaged-replica-keeps-states

**Found by** the tester of storage (a model).

**How it showed.** A replica with damaged data was replaced, and its unit started it again. It set its data aside, waited for ever, and kept every job's state in `data/damaged/`.

**Cause.** A replica knew that it was removed only if its disk showed that it had once been a voter. With no such disk, or as a learner, it could not tell a removal from an addition that was yet to come.

**Fix.** The description can, since a number is never used twice. A leader answers such a replica that it is dismissed if the description has given up its number and no membership in the leader's log has it. The replica then erases and exits, unless [its own log is the longer](promoted-newcomer-never-exits.md).

**Tests.** `StandingTest.aReplicaThatWasRemovedWithAnEmptyDiskFindsOut`, and `oneThatTheDescriptionOmitsStaysWhileItsGroupStillCountsIt` for the other side.

**Cost.** One flag in a replica's standing.

**Turned down.** Erasing on the description alone, such as at a start with the new federation file. A description is stored before Raft follows it, so restarting three replicas that were about to be replaced would erase the site.
A follower's word is not enough either, since its log may not have reached the replica's addition. What that leaves is [K23](K23.md).

**The tester of the fix** read it, and suspected that [one kind of newcomer would never exit](promoted-newcomer-never-exits.md), which was so.

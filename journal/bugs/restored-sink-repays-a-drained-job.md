# A job that moves escapes the wait for its zone

**Found by** a fixer (a model), in `lab/models/witnesses.cc`, once the model asked about the zone that had paid a lost step as well as the zone that pays it again. The tester of [K10](K10.md)'s fix had left "a zone that only relays" as a lead. The tester of the core (a model) showed it on real processes in the same hour, where 8 steps were paid twice.

**How it showed.** A zone is cut off from the sink, and alone has a mark from after the backup. The restored shard pays none of its jobs, so the operator drains it, as the runbook allows. After the 10 s of grace the job's new zone pays the lost step again. The simulator did the same on the real code.

**Cause.** The wait went by the zone of the worker that writes.

**Fix.** An Admit is `BEHIND` until its sender has answered. Its Seal is still taken, since that only ends an epoch. A new leader holds zones' calls until one round of the clocks has shown whether the start is cold.

Three things would then have waited for ever, and each has a way on:

| Who | How |
| --- | --- |
| A zone that only relays | It answers through its relay, with its own mark as hearsay. A relay may lie, so that lets jobs leave, as they could before, but not pay there |
| `federation write-off`, which waits until the other zones' records are confirmed | Its trial call lets the Admits in once the 90 s of silence are over, so those jobs are not stranded |
| A drain towards such a zone | [It is told](drain-sends-jobs-to-awaited-zone.md) that nothing pays there |

Sending the sender's marks with each envelope was turned down. The receiver would have to log them for each peer, and a worker's mark could still be left behind.

**Tests.** `RestoredSinkTest.aJobThatLeavesAZoneWhichOnlyRelaysIsNotPaidAgain` and `norIsOneThatLeftAZoneWhichThenFellSilent` each paid twice before the fix. `afterAColdStartAZoneThatOnlyRelaysCanBeEmptied` and `aWriteOffFirstLetsInTheJobsThatHadLeftAnAwaitedZone` cover the ways on.

**Cost.** After a cold start, a job that was on its way from a dead zone waits as that zone's own jobs do. After any election, zones' calls wait for one round of the clocks.

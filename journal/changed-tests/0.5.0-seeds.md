# Checks of the simulator that changed when its faults were combined

| Check or test | Change | Why |
| --- | --- | --- |
| `RestoredZones.mustGoOn` | In a restored zone, a job need not pay if it is paused, or the zone does not accept its version. It must once that zone is recovered | A restored zone resumes no job, and its accepted builds are as old as its backup |
| `RestoredZones.mayStayOpen` | A call that changes a job may wait, even in a sound zone, if its job may stay stopped and the sink lacks its records. New: every call must have its answer after the recovery | `disasters.md` says that a job may stop "even in another zone" if a restored zone changed its keys before it noticed |
| `Operator.recover` | It accepts the zone's builds again | That is step 4 of the zone's recovery in `disasters.md` |
| `SinkLosses.excuse` | If the shard has lost a reservation of the excused zone, only containment is checked from then on | `off-site-log.md` says that such an id can be created again |
| `SinkLosses` | Steps may be late by the time that the rebuilt shard holds against its zones | A recovery is a reboot, and `ClockFaults.reboot` allows the same (`sink.md`, "Wrong clocks") |
| `ClockFaults.onRecovered` (new) | In a run with both clock faults and a recovery, steps may be late by the outage and by each jump. None may be early | `sink.md` allows both. These faults did not meet before |
| `Settling.owesAStep` | A job need not pay in the 30 s after the heal if it is due after them | It had to pay if it was due within 60 s. Later checks still find an overdue step |
| `Settling.checkSinkHasWholeChains` | In the new seeds that are upgraded, it asks only for records that were taken after `finalize` | Promise 3 says so. Before, it skipped such shards |
| `RecoverySeedsTest` | Its faults do not spoil or replace the off-site log | 0.4.1's line added those faults. A recovery needs the log |
| `RecoveredSinkTest.nothingPaysUntilAZoneThatIsDown…` | The job also changes its worker in the zone that is down | The sender now brings that zone's Admit, so the job no longer waited |

# Tests that changed with the advice for lost sites, senders and spreading descriptions

| Test | Change | Why |
| --- | --- | --- |
| `ConsoleIT.aZoneThatDies…` | It expects "start its replicas" for "Start it" | With no leader, the site's line gives the advice, and a replica's line gives none |
| `TakeoverIT` | The zone is rebuilt with no disks, and gets its job by `takeover undo`. It used to restart on its own disks, and get the job by `move`. The job "odd" is retired first | It follows the manual's new procedure. `SenderIT` now has the restart on its own disks, with the same check of the audit |
| `RecoveryIT` | It no longer runs `federation add`, and its workers never get a newer file | The procedure has lost that step. This is stricter |
| `RolesIT` | Its table has the role `sender` and the new calls | No earlier role may call more than it did, but for the new calls |
| `HttpFrontTest.metricsAreWellFormed…` | Its fake sites report stored copies and counts by kind | The alerts now name those metrics, and the test requires each to exist |
| `LedgerTest`, `FakeFederation` | One more argument | Only signatures changed |

**Second reader (a model).** `TakeoverIT` had lost one check that `SenderIT` did not take over: after a zone restarts on its own disks, the job's confirmed export must extend the one made while it was absent. `SenderIT` now checks that.
The rest are as strict or stricter. Every call that `RolesIT` newly allows to an earlier role is a new call.

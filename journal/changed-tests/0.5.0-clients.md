# Changed tests: the client, the command and upgrades

| Test | Old claim | New claim | Why |
| --- | --- | --- | --- |
| `NoWithoutProofTest.aRestoredZoneIsNotWaitedFor…` and `theTrueDisksAreNotFaulted…` | A lineage is broken if a zone lacks a record that it wrote | The audit names that record or fork. The lineage verifies if copies make it whole | The sink now keeps records, so that lineages outlive a restore |
| `ConsoleAlarmsIT.showsADispute…` | The job that a restored zone forgot is "Broken" | It is "Verified", and the page says that the zone was restored | The same |
| `ConsoleAlarmsIT.aLossThatIsNotFinal…` | A job that a lost zone created is "Incomplete", with records 1 to 2 | It has records 0 to 2, and the page names the loss | The same |
| `RunbookIT.aJobIsDisputed` | `audit` exits with 3 beside a written-off zone | It passes, with the same words | The same. It still exits with 3 once that zone's keys are revoked |
| `ShardedSinkTest.aHaltedShardOf031…` and `norIsTheLedgerOfOneThatIsWaiting` | The client checks a running shard of 0.3.1 | Deleted | So is that code. The scripted shards now give `last_sequence`, as every later one does |
| `CustodyClientTest.aCallThatIsPutOff…` | A read that times out "may still take effect" | A change says so, and a read does not | The words were wrong for a read |
| `RollingUpgradeIT#from031` and `#from040` | Those releases upgrade one process at a time | Two tests from 0.4.1, with states of 8 KiB and a killed worker. One goes back, and upgrades again with a stop. The other finalizes, and ends with a takeover and a recovery. As one test they took 838 s on starved cores, of the 900 that a job may take. A payment that waits for a killed worker may be 30 s late | Only 0.4.1 can run beside this release |
| `HealthTest`, `FakeFederation` | Their replicas name no format | They name the newest | One that names none is of 0.3.1, which `status` now reports |
| `RecoveredZoneIT` | `departures` of a recovered zone exits with 0, and `visits` says that it may lack standbys | The same rows, with an exit of 3. `visits` says that the zone was restored | A recovered zone is no witness to the time before |
| `UpgradeIT` | `finalize` goes to format 6 | It goes to the newest | |
| `ConsolePagesIT` | The mark is `false branch`, and "nothing is paid at sink" | It is `(false branch)`, and "overdue because of sink" | The released page's words |

# An outage that all replicas share uses up their turns

**Found by** the tester of the sink (a model) and the project's own records, by reading.

**How it showed.** On real processes, no replica could log in to the database for 80 s, and the lead moved three times. Two then could again, but not the one that led. The feed was still stopped 30 s later, since each replica is offered the lead only once in five minutes.
By reading, each of those handovers also starts the log's backup again, so one that takes over five minutes never ends during such an outage.

**Cause.** A failing leader handed over with no sign that its heir could do better.

**Fix.** A leader whose feed or shipping fails says so as it reads the clocks. Each follower then tries to connect, or to read the log's header (`Probe`), and counts as better only while that works. A database can also answer and refuse everyone's writes. So a leader that can connect finishes its backup before it gives way.

**Tests.** `PostgresFaultTest.butNotWhileItsLeaderFails…` and `aLeaderThatReachesTheDatabase…`, and `SinkMachineTest.aFollowerIsBetter…`, fail without the fix.

**Cost.** While a leader fails, each follower makes a connection or a read each second. A leader that alone is refused its writes keeps the feed stopped until its backup is whole. Followers of 0.4.0 do not probe.

**What stays.** A replica that has been offered the lead [still waits five minutes](handover-for-a-setting-never-ends.md) for the next offer. That delays the feed if the only replica that can feed loses the lead twice, or if all were refused their writes and then only the leader is. A leader that keeps being lost for other reasons still restarts the backup, and `status` warns of that throughout.

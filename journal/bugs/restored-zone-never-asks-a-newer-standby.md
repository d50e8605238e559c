# restored-zone-never-asks-a-newer-standby

**Found by** the tester of the operator's tools (a model), in 0.5.0.

**How it showed.** A zone was restored with its federation file, from before its standby had joined. `zone recover` listed every protected job as lost.

**Cause.** It asked only the zones that the backup knew.

**Fix.** A recovery and a fetch also wait for each zone that the sink lists and this zone does not know. The command names `custody federation announce`.

**Test.** `JoiningZoneTest.aRecoveryCallsNoJobLost…`, which fails without the fix.

**Cost.** Such a recovery needs that command.

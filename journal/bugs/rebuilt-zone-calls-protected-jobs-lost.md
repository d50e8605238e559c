# rebuilt-zone-calls-protected-jobs-lost

**Found by** the tester of the operator's tools (a model), in 0.5.0.

**How it showed.** A destroyed zone was rebuilt while its standby was down. The standby came back with every copy, and `zone recover` said to retire all 20 jobs.

**Cause.** A fetch skipped each zone that had not advertised standbys. A rebuilt zone has no advert of a silent one, so it concluded that no zone had the states.

**Fix.** A silent zone leaves a fetch in doubt, whatever its format. So does a zone that is restored itself, and a state that came and could not be stored.

**Test.** `JoiningZoneTest.aRecoveryCallsNoJobLost…`, which fails without the fix.

**Cost.** A recovery that lacks a state waits for another restored zone, until that is recovered too.

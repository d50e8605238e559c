# forced-rotation-revives-retired-keys

**Found by** the tester of operators' tools (a model), on real processes.

**How it showed.** A zone's whole machines were restored from before a rotation. The runbook's forced rotation then put the retired keys back in force, and exited with 0.

**Cause.** The command asked the restored zone which of its keys were retired.

**Fix.** If the site's description retires the zone's roster, the command refuses each of its keys that the newest roster lacks. The runbook now adds new keys first.

**Test.** `KilledChangesTest.norWhenTheZonesMachinesAreRestoredFromBeforeItsRetirement`.

**Cost.** In such a zone, every replica whose key was retired must be up, with a new key.

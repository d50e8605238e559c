# retired-signing-key-comes-back

**Found by** the second tester of the operator's tools (a model). Rank 2.

**How it showed.** After a rotation, a replica's key in force was deleted. The next `replica apply` or `keys rotate-signing` exited 0, and listed the retired key in a new roster.

**Cause.** A roster takes each replica's last key file, and old files stay. Only revoked keys were checked.

**Fix.** A zone has always kept every roster that was in force. `GetZone` gives them when asked, and a key that is in one of them, but not in the present one, is retired. A replica that offers one is treated as having no key to offer: it keeps its place, and the command says why.

**Tests.** `KilledChangesTest.aRetiredKeyDoesNotReturnWhenItsSuccessorIsLost` and `norOneOfWhoseRetirementTheRootDirectoryKnowsNothing`, and `KeysIT.signingKeysRotate…` on real processes.

**What failed.** The first fix listed the dropped keys in a file in `root/`. The fixer of keys (a model) followed a lead, and showed with the second test that it missed those which 0.3.0 had retired. A restored `root/` forgot some too. The file is gone.

**Cost.** Two fields in the API, and one more call in each change of roster. A leader that still runs 0.3.0 names no rosters, so [fewer keys are taken under it](retired-key-returns-under-old-leader.md).

**Turned down.** Deleting a retired key's file: a rotation that is interrupted may still need it. Having the zone refuse the roster: the root key would have signed it by then, and a change of replicas would stop halfway.

**The tester of the fix** read its first form and found nothing, but had no time to run it.

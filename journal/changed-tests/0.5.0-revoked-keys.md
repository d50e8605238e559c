# Tests that changed with salt tags and revoked keys

| Test | Change | Why |
| --- | --- | --- |
| `RecoveredSinkTest.evenIfTheZoneIsLostBeforeItHasSentItsOwn` | No longer a known bug. It requires that the standby holds no job and no copy, where it forbade only a wrong salt | The fix |
| The planted bug `recovery-runs-a-false-state` | It names the new `RecoveredZoneTest.evenIfNeitherCreateHasASaltTag` | In its old test, which is unchanged, the salt tag now stops the false state too |
| `RotationTest.orHadTheOldOnesRevoked` and `evenOnceItIsRecovered` | Both were known bugs. `aHopUnderRevokedKeysCountsOnlyOnceTheRecoveryTrustsThem` replaces them | They required the job to pay with no decision by an operator, which [would give a thief the same power](../bugs/forgotten-hop-under-revoked-keys.md). The new test requires the wait, and then the payments |
| `RotationTest.aRecoveryEndsWithoutSigningAgainASealUnderRevokedKeys` | It requires that the zone's tree lacks that Seal, and that the job pays. It had required that the tree did not grow, and that the job was lost | The job now comes back, by a Return and a Reassign |
| `RotationTest.itsJobCanThenBeRetired`, `soCanOneWhoseSeal…`, and `RecoveredZoneTest.orStartsItsJobAgain…` | No longer known bugs | The fixes |
| `RotationTest.andTheSnapshotFindsOut` | No longer a known bug. It now ends the simulator's filter, which hid all that sites show the zone, and cuts the zone off from its peers | With the filter, no fix at the sink could pass. With the peers, it passed with no fix. The planted bug `new-keys-hide-a-restore` fails it |
| `RotationTest.orWasASnapshot…` and `evenIfTheJobWentOnToAThirdZone` | They require again that the snapshot finds out, once the filter has ended | Stricter |
| `Script.skipCanariesTo` | It also clears `unproven_kinds` | The worker lists both fields again, [for leaders of 0.4.1](../bugs/old-leader-trusts-a-new-worker.md) |

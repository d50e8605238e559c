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

## Second reading

A model that wrote none of those changes compared each old test with the new one.

| Test | Verdict |
| --- | --- |
| `evenIfTheZoneIsLost…`, `orWasASnapshot…`, `evenIfTheJobWentOnToAThirdZone`, and the three that only lost their mark | Stricter |
| `recovery-runs-a-false-state` | As strict. It is still caught |
| `aHopUnderRevokedKeys…` | Weaker, since the job waits for an operator. [The promises](../../docs/promises.md#after-a-zone-is-restored) state that cost, and the sink cannot tell those records from a thief's |
| `aRecoveryEndsWithoutSigningAgain…` | As strict about the Seal, and stricter about the job |
| `andTheSnapshotFindsOut` | The old test could never pass. The new one fails with its planted bug |
| `Script.skipCanariesTo` | As strict |
| The new `thatTrustEnds…` | Nothing showed that its forged Admit could ever count. The planted bug `trust-in-revoked-keys-stays` now does |

That reader changed two tests.

| Test | Change | Why |
| --- | --- | --- |
| `ExportIT`, where it lists the fields of `verify --json` | It expects `under_revoked_keys` too | Programs could not see that only the sink vouches for a record |
| `RunbookIT.aJobIsDisputed` | Once the lost zone's keys are revoked, the audit must pass, name the second branches, and say that only the sink vouches. It had to be incomplete | [The fix](../bugs/revocation-breaks-a-lost-zones-lineages.md) |

Another reader (a model) checked those two, and tightened both.

| Test | Verdict |
| --- | --- |
| `ExportIT` | As strict, since the list of fields is still exact. But no test read the new field's value. `acceptARevokedKeyOnly…` now requires 2 |
| `RunbookIT.aJobIsDisputed` | It follows the new rule, whose cost [the manual](../../docs/auditing.md#revoked-keys) and the known issues state. `NoWithoutProofTest` holds the cases in which revoked keys still count for nothing. It now requires the words "second branch that cannot pay" too, as it does before the revocation |

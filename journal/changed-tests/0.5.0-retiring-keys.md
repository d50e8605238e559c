# Tests that changed with the rule for retiring keys

[The note](../retiring-keys.md) has the rule. No seed, limit or workload changed.

| Test | Change | Stricter or looser |
| --- | --- | --- |
| `RestoredZones.needsRetiredKeys` and `awaitsRecovery` | Deleted. Before a recovery, the only call that may stay open is a move with an end that knows of its restore | Stricter |
| `RotationTest.orWasASnapshot…`, `evenIfTheJobWentOnToAThirdZone`, `aJobWhoseSealTheSnapshotForgot…` | The job must pay with no recovery. `aSnapshotWhoseOldKeysAreRevoked…` now checks that lost records expose a restore | Stricter |
| `RotationTest.aJobThatCameBack…`, `soDoesOneThatLeftForGood…`, `aSoundZonesMoveOfAFalseCopyEnds` | They asserted the bug: no payment and no answer for 20 s. Each now runs with no recovery, and again with one that overtakes the copies | Stricter |
| `RotationTest.theSinkRetiresKeys…` | A plain rotation beside a silent peer must leave the old keys in force until that peer is heard. It used to retire them | The opposite. This is the rule's cost, and `aSilentPeerCannotKeepRevokedKeysInForce` bounds it |
| `RestoredZoneTest.aJobReturnsThoughItsRestoredReceiver…` | The job must return with no recovery, as in 0.4.1 | Stricter |
| `RestoredZoneTest.aReturnIsNotRefused…` | It has the sink retire the keys early, as a leader of 0.4.1 does. Its assertions are unchanged | The same |
| `RestoredZoneTest.theSinkShowsAZoneTheRotation…` | The peers are cut off after the rotation. `evenOneThatStillWaitsForThePeers` has the old order, in which the proof is now the advert and not the roster | The same |

## The second reading

A model that wrote none of the changes compared old and new.

| Test | Verdict |
| --- | --- |
| `orWasASnapshot…`, `evenIfTheJobWentOnToAThirdZone`, `aJobWhoseSealTheSnapshotForgot…` | Stricter about the job, but **weaker without a stated cost**. Each had also required that the snapshot finds out, and with that put back all three fail. It is now [a known bug](../bugs/snapshot-with-new-keys-misses-its-restore.md), with its own test |
| `aSnapshotWhoseOldKeysAreRevoked…` | It had lost the old helper's check that the zone signs nothing for 20 s. That is back |
| `theSinkRetiresKeys…` | Weaker only by the cost that the manual and the changelog state. `aSilentPeerCannotKeep…` now also checks that the keys were in force before the revocation |
| The others | As the table says |

# A snapshot that changed its keys at once never found out

**Found by** the second reader (a model) of [the tests that changed](../changed-tests/0.5.0-retiring-keys.md) with the rule for retiring keys. It was shown only in the simulator. No release had it.

**How it showed.** A zone ran on a snapshot of running machines, and took new keys before any site had shown it what it lost. Its peers then brought the sink its forgotten records. The zone never counted as restored, so it went on signing, and admitted jobs by its old policy.

**Cause.** A shard kept one checkpoint of each zone, and one under a newer roster displaced it (`Checkpoints.isLarger`). Before [every rotation waited for the peers](../retiring-keys.md), the sink could not take those records, and a peer showed them to the zone instead.

**Fix.** From format 7, a shard also keeps and shows the zone's largest checkpoint under earlier keys. The zone knows it by its tag, so retired keys alone still prove nothing.
The peers need no such field, since R17 has them bring the sink every forgotten record.

**Not tried.** A snapshot that signs more than it forgot, before anyone has shown it anything, displaces the proof by size. A peer that has witnessed the lost tree then raises an alarm.

**Tests.** `RotationTest.andTheSnapshotFindsOut` failed before the fix. `orWasASnapshotThatChangedThemBeforeItNoticed` and `evenIfTheJobWentOnToAThirdZone` require it again.

# A snapshot that changes its keys at once never finds out

**Found by** the second reader (a model) of [the tests that changed](../changed-tests/0.5.0-retiring-keys.md) with the rule for retiring keys. It is shown only in the simulator, since it needs a snapshot of running machines.

**How it shows.** A zone runs on such a snapshot, and takes new keys before any site has shown it what it lost. Its peers then bring the sink its forgotten records. The zone never counts as restored, though [the promise](../../docs/promises.md#after-a-zone-is-restored) says that it does once the sink has something that it lost. So it goes on signing, and admits jobs by its old policy.
The forgotten job pays where it went, and each step once. If the snapshot has a copy of that job, the copy becomes disputed. `custody zone recover ZONE --declare-restored` is the way out.

**Cause.** Shards and peers keep one checkpoint of each zone, and one under a newer roster displaces it (`Checkpoints.isLarger`). `RetiredCopies` shows a zone its own records only if the sink cannot take them. Before [every rotation waited for the peers](../retiring-keys.md), the sink could not, so the zone found out. Three scripts asserted that, and lost the assertion with the change.
A zone that starts cold is not affected, since it gives a peer no new checkpoint before it has compared with that peer.

**Not fixed.** A peer could keep its largest checkpoint of the roster before, and show it in the ping that says that it has caught up. The zone would then compare before the old keys are retired. That needs a new field in the peer's row and in the ping, and was not built.

**Test.** `RotationTest.andTheSnapshotFindsOut` is expected to fail. The zones of `orWasASnapshotThatChangedThemBeforeItNoticed` and `evenIfTheJobWentOnToAThirdZone` do not find out either, and those tests should assert it again after a fix.

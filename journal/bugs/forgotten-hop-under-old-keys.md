# forgotten-hop-under-old-keys

**Found by** the simulator, in 1 of 20,000 seeds, and shown by the tester of known leads about zones (a model), on real processes.

**How it showed.** A job went from z1 to z2 and back before the sink had either hop. z2 was restored and changed its keys. The job never paid again, in the sound z1.

**Cause.** z1 had the only copies of z2's records, under a roster that the sink had retired.

**Fix.** z2 now [refuses that rotation](restored-zone-misses-its-restore.md). If the operator forces it, z2 logs that, and lets no shard retire its old roster until every peer has caught up. A peer says so in its pings, once it has logged the new roster and the sink has all that it had before.

**Tests.** `RotationTest.aJobPaysThoughARestoredZoneForgotItsHopAndChangedKeys`, `orHadNewKeysForcedOnIt`, `evenBeforeItCouldFindOut…` and `theSinkRetiresKeysThatWereReplacedByForce…`. Each failed before its fix. The seeds now force rotations at any time.

**Cost.** After a forced rotation, a silent peer keeps the old keys in force at the sink, until it is back or written off, or a key is revoked. The command fails meanwhile. The zone needs format 6.

**A snapshot of running machines** may rotate with no force, before anyone has shown it its loss. Seed 7136404 showed that at 0141b219. In 0.4.1 rule Z7 covered it, as follows. Now [every rotation waits for the peers](../retiring-keys.md).

- Each checkpoint has a tag, an HMAC under the key in the zone's log. The zone believes a tagged checkpoint whatever has become of its signing keys.
- When the sink refuses a job for a gap, the zone that has the copies shows them to their writer (`ForgottenAborts`).
- The writer then knows of its restore. It appends those very records to its tree, and brings them to the sink under its present keys (`LostRecords`). The sink's rules are unchanged.
- If the writer still holds the job, it keeps it by a Reassign, so the sink refuses the other branch and its calls end.

So retired keys alone get nothing signed. A thief who also had the zone's disk could take jobs, until [the rule was narrowed](signing-again-lets-retired-keys-take-jobs.md).
`RotationTest.orWasASnapshotThatChangedThemBeforeItNoticed` and `aSnapshotKeepsAJobWhoseSealItForgot…` fail without the rule, and `aThiefOfRetiredKeysGetsNothingSignedAgain` without the tag's check.
It costs 18 bytes in each certificate. The job waits until its zone reaches the restored one, and that reaches the sink. The records must have been signed at format 6, by keys that are not revoked.

**If those keys are revoked,** a thief of the zone's disks can make the very same records and tag, so [the operator decides](forgotten-hop-under-revoked-keys.md). A forgotten Seal under such keys [has its own account](forgotten-seal-cannot-be-retired.md).

**Built and dropped.** Having every rotation wait for every peer mended the same test. But a silent or lying zone could then keep another's retired keys in force. We [took it up later](../retiring-keys.md).

**Not enough.** Holding the old roster only in a zone that knows of its restore. Keys are often forced on it before it can know.

**Turned down.** This note used to propose that an old record counts if the bringer's own record descends from it. A thief of z2's retired keys could then forge a Seal to z1, and so take any job of z2. The sink cannot tell that from a forgotten hop.

The tester of these fixes (a model) made three rotations under moves, elections and a cut from the sink, and killed a zone in the middle of one. In that one run, only listed jobs stopped. A tester (a model) later forced two rotations of a sound zone beside a dead peer, which held, and only read the restored form.

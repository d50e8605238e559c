# Two jobs stayed stuck after unnoticed restores and changes of keys

Each was found by one simulator seed in 28,000. No step was paid twice.

| Story | Result |
| --- | --- |
| z1 creates a job and moves it to z2, before the sink has heard of it. z1 is restored, gives the id back as unused, and changes its keys | The sink refuses the Create, so the job never pays, and its create is never confirmed. Both zones keep records that wait for the sink, even after z1's recovery. `Repairs.dropIfRefused` drops such a job only while its head is the Create |
| z2 is restored, and aborts a move since it has another branch. It does not tell the sink of such an Abort. It changes its keys, is restored again, and gives a second Abort | The sink's head stays at the Seal, since it does not believe the first Abort, which the sender's Return cites. The job stops in the sound sender. The seed ends before z2's recovery, so that is untried |

**Fix.** In both, the sink had retired keys while a peer still had records under them. [It now waits for those](../retiring-keys.md). In the first, a recovery also drops a refused job in every zone that it reached.

**Tests.** `RotationTest.noCopyIsLeftOfAJobWhoseIdTheSnapshotGaveBack` and `orWasReturnedByAnAbortThatTheSnapshotForgot` failed before. The second has one restore where the seed had two, and its Abort answers a reclaim. We did not replay the seeds, which now play other runs.

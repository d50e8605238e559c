# unfinalized-zone-forgets-its-restore

**Found by** a tester of upgrades and restores (a model), on real processes.

**How it showed.** A zone of format 4 knew that it was restored. After its worker and its leader had restarted it no longer did, and created a forbidden job.

**Cause.** The finding was in the leader's memory only, and the zone's Reassigns displaced the sink's proof.

**Fix.** A restored zone signs no Reassign. One below format 5 also logs the finding, as the refusal of a move that names no job. Older releases store such an entry and never read it.

**Test.** `MistakenRestoreTest.aZoneOfFormat4StaysRestoredThoughNobodyShowsItTheProofAgain`.

**Cost.** One row.

**Not enough.** Holding back Reassigns alone leaves Aborts and a forced rotation, which displace the proof too.

No tester has tried the fix yet.

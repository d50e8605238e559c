# backup-from-before-finalize-loses-a-policy

**Found by** a tester of upgrades and restores (a model), on real processes.

**How it showed.** A zone was backed up, finalized, given a residency rule and restored. It never noticed, and created a forbidden job.

**Cause.** A backup of format 4 has no key for tags, so it can check no advert. Its tree had not grown.

**Fix.** Finalizing to format 6 repeats the roster's leaf, so every earlier backup lacks a leaf. A peer that hears of the new format witnesses the zone's tree at once.

**Test.** `MistakenRestoreTest.aBackupFromBeforeFinalizingIsNoticedThoughItHasNoKeyForTags`.

**Cost.** One leaf. If the peer's question is lost, it has the proof only after `witness_every_ms`.

**Turned down.** Believing a peer that the zone once had a higher format would let any peer stop an unfinalized zone.

No tester has tried the fix yet.

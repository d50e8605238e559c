# upgrade-reaches-back-over-steps-in-doubt

**Open.** Found by the simulator, in seed 9100343 at 2e49a16b. Seed 102298 at 67d378c2 breaks the same check, also with an upgrade and an excused zone. Nobody has shown it on real processes, and the cause below is read from the trace.

**How it showed.** A shard was recovered from a log that ended at a job's step 8, though steps 9 to 11 had been paid. The job was upgraded before the shard served again. Its worker then replayed step 11 with another amount than it had paid, and step 12 was paid from that state.

**Likely cause.** The shard takes the upgrade's Reassign while its last step is still 8, so the new version begins at step 9. It learns of the steps in doubt only later.

The zone had been excused, and had said that its report was whole while the job's worker was unheard. That worker had stopped the job for the upgrade at step 11, and reported so 2.4 s later. No reader had steps 9 to 11, so none is paid twice, but `ledger in-doubt` shows them with the new version's effects.

**What is left to try.** When a late report adds steps in doubt, fix again any version's first step that was fixed since the recovery and has not been paid.

**What to do.** Upgrade no job from the loss of a shard until its recovery has ended.

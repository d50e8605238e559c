# empty-old-backup-is-taken-for-a-new-shard

**Found by** a random seed, number 1,646 of the first that restored the sink. 0.3.1 has the same rule.

**How it showed.** A shard was restored from a backup that had no job and, like those of 0.3.0, no note. It took itself for new, asked no zone, and let a second zone create a job that had already paid.

**Fix.** A shard is new only if it also has no key for marks, and so has never given one. It now logs that key when it first resumes, and not when its first leader takes office.

**Test.** `GateTest.evenIfItHasNoJob`.

A copy of the disks from before the very first start needed [another fix](wiped-sink-reads-as-empty.md).

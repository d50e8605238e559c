# Standby copies and takeovers, tried on real processes

A tester (a model) who did not write them ran five clusters. Each had three zones that named one another, one shard with an off-site log, and about 2,900 jobs.
States had 80 bytes to 900 KB, and nearly half were over 4 KiB. There were 150 live jobs, which got instructions throughout, and 60 jobs were paused.

Each step paid a counter from its state, to a payee that was the checksum of the rest of the state. After each run the whole ledger was checked:
steps with no gap or repeat, exact amounts and checksums, one zone for each epoch, no plain job paid early, and each acknowledged instruction consumed once under its number. All five passed, with 379,000 payments and 8,404 instructions.

| Run | What happened |
| --- | --- |
| z01's replicas killed during drains in both directions, its worker left running. z02's leader killed during the takeover. z01 back from a backup | All 1,666 jobs taken over. Pauses held. The restored zone ran nothing. [Copies in z01 still counted](../bugs/copies-in-an-absent-zone-still-count.md) |
| z01 cut off but alive, during the same drains. The sink's leader killed. After the heal 1,834 jobs moved back, and z01 was killed at once | No job left either time. A move in the cut-off zone answered "taken over", and a retirement there did not succeed. Audits passed |
| Policies that bar 10 jobs from z03, and 10 from both standbys. A takeover, a restore, a write-off, and then the loss of z02 | Exactly the barred jobs were listed. A search of the disks found no state where it was barred |
| `--takeover-after 3m`, with z01's worker still running. Then z02 lost | Taken over after 185 s. The second loss left 491 jobs, by the bug above |
| With that bug fixed: z01 lost, z02 lost 8 s later, and both back | No job left, and all protected again |

In the second run, the states of 60 retired jobs were on the disks of all three zones. After 95 s they were on none.

**A restored zone does not rejoin.** It signs a Reassign for each job that moved away after the backup, 523 in the first run. `audit` and `lineage show` then report forks. In the third run both passed once the zone was stopped and written off. The procedure now says so.

**Not tried:** several shards, more than about 60 transfers in flight, replay from archived payments, a recovered sink, `drain --to-standbys`, the Go verifier, and any timing.

# Testing restored zones and their keys

A tester (a model) ran these on real processes, with 2 to 15 paying jobs, once each unless it says otherwise. The machine was overloaded, so it judged no timing. No run paid a step twice.

| Trial | Result |
| --- | --- |
| Jobs are sealed to a zone that is then restored. It had changed keys since the backup, and is recovered or gets its original disks back. Or it is taken over, and recovered later | The sealed jobs waited, `status` and `transfers` named the cause, and all paid afterwards |
| The same, and the zone is written off | The list had the sealed and the forgotten jobs, and the others paid on |
| With a peer down, a zone rotates twice, is restored to before that, and is recovered. Twice | It served while it waited for the peer. [A revocation broke two lineages](../bugs/revocation-breaks-a-recovered-zones-lineages.md) |
| The sink is destroyed with its log behind, and a zone is restored before the new sink starts. Once with `zone recover`, and once with the original disks | Every job paid again, and the audit passed |
| A finalized zone is recovered beside one of 0.4.1 and one of format 6 | Standbys and pauses were refused until both were finalized. The recovery ended |
| The same, when the zone of 0.4.1 has witnessed a forgotten checkpoint | It raised an alarm, which failed `status` and the audit until it was finalized. The manual now says so |

Reading the changed tests found [a snapshot that misses its restore](../bugs/snapshot-with-new-keys-misses-its-restore.md).

Not tried: snapshots of running machines, two restored zones, several shards, versions on real processes, and any of this under load.

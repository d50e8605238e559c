# The cold-start gate and the off-site log, under test

A model that had not written them tried these on real processes, on one machine. A reader followed `ListPayments` over HTTP throughout, and checked that sequences had no gap and that no step came twice. Most runs also fed PostgreSQL, whose rows were checked for repeated steps.

## What broke

| Tried | Result |
| --- | --- |
| Every site restored, with `offsite=none` on one replica | [It paid steps again](../bugs/one-replica-gives-the-log-up.md) |
| Archiving with the storage unmounted | [The only copy went under the mount point](../bugs/archive-written-under-the-mount-point.md) |
| A restore into the unshipped entries with the zone late, and then the true data | [The true data halted](../bugs/restored-copy-ships-its-elections.md) |
| Replacing the log of an idle shard | [`status` showed the old log's backup](../bugs/idle-shard-misses-a-lost-log.md) |
| Deleting a file from the middle of the log | [Nothing noticed](../bugs/missing-offsite-file-goes-unnoticed.md) |
| `offsite=none` after archiving | The archive's directory went with it, and lists failed. The error was clear. The manual now says to add `archive` |
| The manual's set-up, read against `systemd.exec(5)` | A second `CUSTODY_ARGS` line would replace the first, and `daemon-reload` was missing. Both are mended |

## What held

| Tried | Result |
| --- | --- |
| Storage that is read-only, full, unmounted, rolled back or hung | Jobs paid, readers waited, and `status` gave the reason. Shipping went on once it was mended |
| Another shard's log, a newly founded sink on an old log, or a last file cut short | A cold shard waited, and said why |
| Storage away for 40 s at 400 payments a second, while each replica in turn was emptied | The reader then got every payment once |
| Storage away across an election and a cold start. Four leaders killed while shipping | The same |
| A restore to before the log's end, to before the log began, or to a backup of 0.3.1 | The log halted it. The true data then paid |
| A restore into the unshipped entries | A zone that knew better halted it. With the zone restored too it went on, and no reader got a step twice |
| Two replicas of three restored, with the third down | No leader was elected. The true data won when the third came back |
| A second copy of the sink, with no zones | A stale copy halted, and an idle one wrote one empty file. The original paid on |
| The setting on one replica only | That replica took the lead. While it was down, readers waited and `status` named the setting |
| Turning the log on for a sink with history, replacing it at a cold start, and turning it off | Each worked as the manual says |
| Rolling restarts by `/readyz`, and an upgrade from 0.3.1, with a zone down | None counted as cold |
| An excuse, and then an election | The shard waited again, as the manual says |
| One shard of two waiting, or halted | `payments`, `job list` and `ledger archive` exited with 3 and named it. `audit` and `status` failed. HTTP gave 429, or 500 |
| Counting files | 24 in 5 s when busy, and none in 15 s when idle |

## Still open

- A new leader counts the log's lag from its own election. So the lag in seconds is too low during a long outage, though the failure is still reported.

Not tried: NFS, a power cut, storage that is slow without hanging, and the units under systemd itself.

# K15: the sink's disks fill in the end, and the archive was never tried under faults

**Found by** the project's own records.

## Growth: no fix is possible within the promises

A record's hash stays for ever because a zone may send an old record at any time, and the sink must say whether it is a repeat or a fork. The hash of each entry stays because a mark of any age must be judged. Moving either to the archive would only move the growth, and would let a lost file stop moves. [The manual](../../docs/sink.md#archiving-old-payments) gives the rate, `status` warns of a low disk, and replicas can be replaced by bigger ones. No promise bounds the disk. This was reasoned, not run.

## The archive under faults: nothing was lost

One run on real processes, with 300 jobs paying throughout:

| Fault | Result |
| --- | --- |
| A full archive disk | The command fails and names the file. Nothing is freed, and no draft is left |
| The leader killed eight times, seven with its draft on disk | The next run finished. The files had no gap or overlap. All 152,864 payments read back in order, and those that had been listed before were unchanged |
| A missing file, and then a damaged one | `status` names it before any job needs it, payments go on, and it clears once the file is back. That needed [a fix](lost-archive-file-goes-unnoticed.md) |

`strace` shows that a file is synced, then renamed, and then its folder synced. Only after that is it checked and logged. So a power cut can lose only a file that nothing was freed for. No power was cut, and no real NFS was tried.

**Test.** `ArchiveTest` crashes the leader at each step of an archiving. The growth has none.

# Delivery, takeovers and an upgrade, with two shards

A model tested these on real processes, on one busy machine. It had three zones, two shards, two copies of `custody deliver`, and [an earlier tester's](0.5.0-delivery.md) bank and checker. No payment was lost, doubled or changed.

## Found

| Find | State |
| --- | --- |
| [A copy with a refused certificate kept its turn](../bugs/refused-copy-keeps-its-turn.md), so nothing reached the bank | Fixed |
| [A write-off said nothing of the instructions that it lost](../bugs/write-off-hides-lost-instructions.md) | Fixed |
| [Records from before the upgrade die with their zone](../bugs/older-records-die-with-their-zone.md) | Open |
| A drain stopped all 24 paying live jobs on a worker that throws, hangs or dies, and exited with 0. `drain undo` had them paying within 4 s | The manual said so. It is now a known issue too |

## Held

| Trial | Result |
| --- | --- |
| 0.4.1 was upgraded one replica at a time, finalized and given standbys. A takeover to its old workers, and an undo. Then a shard and a zone were lost together | 11,621 payments were right, 15 of them released. No hourly job paid early |
| Jobs of 0.4.1 became live with a new version. Their zone was destroyed, taken over and rebuilt. It ran twice | 80 instructions gave 80 payments, and the jobs heard 80 rejections |
| Eight takeovers of killed or frozen zones, and their undoing. Six recoveries of a shard fell amid them, three beside its halted replicas. Deliverers froze, and random processes were killed | 113,271 payments and 1,580 instructions were right. The audit passed |
| Answers and instructions waited in paused and failed jobs' inboxes through a takeover and its undoing | Each was consumed once. Skips, repeated keys, queries and histories worked in the standby |
| Answers came before and after their jobs were stranded | All were kept, and could be dismissed |
| With one shard, a job was retired with an answer and an instruction in its inbox | The command named both, and the answer was kept |

## Not tried

Cut links, as opposed to frozen processes. A takeover by consent, more than two shards, a database, the archive, full inboxes and real load.

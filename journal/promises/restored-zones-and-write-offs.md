# Promises about restored zones and write-offs

A tester (a model) who did not write this code tried to break it before 0.4.0, on real processes. Every site had three replicas. Each scene ran once or twice.

## A sound zone is never called restored

Two clients kept moving jobs throughout. After each fault `status` had to pass, and no zone could say "restored". At the end every job had to pay.

| Fault | Result |
| --- | --- |
| `kill -9` of a whole zone. The same just after a rotation of keys, with one replica rolled back, and with one wiped | Held |
| A leader is frozen until another is elected, five times. In four of those, zones were being closed and opened all the time | Held |
| A replica is replaced | Held |
| All of a zone's signing keys are rotated and revoked | Held |
| Every site is killed, and the zones start 8 s before the sink | Held |
| A zone is cut from both shards, is killed, starts again and is drained through a peer | Held. The drain took 0.6 s |
| One of two shards is down while a zone restarts | Held. The other shard's jobs moved, and creates succeeded |
| A zone is restored, notices, and gets its true disks back | [**Broken**, and mended](../bugs/true-disks-count-as-restored.md) |

## A restored zone

The backup had an unsettled Seal. After it the zone created, sent, admitted and retired a job, and rotated its keys. A peer sealed one more job to it while it was down. This ran with the old signing keys deleted, and with them restored too.

The zone said that it was restored, and `status` blamed no peer. No move to or from it was done, and it did not create the forgotten id again. After the runbook's rotation of keys, the peer's job came back and paid.

The runbook said that the jobs which the zone "holds rightly" go on paying. That misled: a job that never left stops too, if it got another worker after the backup. The runbook now says so.

## A write-off's list is exact

In the first two scenes, each job had to be either paying or on one list, with the last step that the ledger still had 20 s later.

| Scene | Result |
| --- | --- |
| Two shards and 305 jobs. Thirty moves to and from the zone were unknown to the sink, and ten more had no verdict. A third zone was down. One shard was told over HTTP. The lost zone came back between the stages, and both shards' leaders were killed | Held. No list was given until the third zone was back. Three runs gave the same list |
| 4,000 jobs. A zone was lost in the middle of two drains, and the whole sink was killed between the stages. A second zone was then lost in another drain | Held. The lists had 69 and 3,579 jobs and shared none, and 352 paid. No step of 43,008 was paid twice |
| The sink starts cold after a final write-off | Held. The list was the same |
| The sink is restored to before a final write-off, with no off-site log | Held. It halted, and gave no list through the command or HTTP, even with `allow_incomplete` |

## Rough edges that remain

- A peer's alarm outlasts the return of the true disks. `status` then shows the peer as failing, though its message names the right zone. Draining and replacing that zone ends it.
- Between the stages, `job show` of a job in the lost zone waits out its timeout, and advises starting the replicas.
- A lost zone that comes back leaves creates unanswered, where it could refuse them.
- By the code, the command writes off nothing while one shard is down or halted. The lost zone's workers then go on paying at the other shards. `WriteOff` at those shards stops them.

## Not tried

A list of more than 50,000 jobs, a hostile zone, and sites of 0.3.1 beside a restore.

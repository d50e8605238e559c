# Writing off a lost zone

**Problem.** Only the receiver decides a move, so a zone that is lost for good strands its jobs, and an operator
must make them again under new ids. The sink cannot tell that a new id is an old job. Reading the runbook as
someone who would follow it showed three ways to pay twice:

1. It said to make again whatever `transfers --to ZONE` listed. Such a job may have been admitted, and moved on
   to a live zone, with only the verdict lost.
2. It asked that the zone's workers be stopped. They pay without their zone, and nobody may be able to reach them.
3. Nothing listed the jobs that the zone held, and a survivor that was later vouched for could bring them back.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Document a listing of the sink's heads | Mends 1 and the missing list, but not the workers or a survivor. |
| Replace the zone's TLS authority at the sink | Locks workers out, but writes already queued commit afterwards, so the last step read may be stale. A peer that was not told still relays the zone's records. |
| Let an operator sign an Abort for the lost zone | The job would keep its id, but the sender has no state after the steps that the lost zone paid, and R2 would have an exception. |
| **The sink freezes every job whose head involves the zone** | Chosen. It is a rule of the sink's state machine, so it is ordered with every write, and needs nobody else to be told. |

`Succession.involves` is both the sink's rule and the command's filter, so the list is exactly what is frozen, and
each `last_step` in it is final. The written-off description has the highest version, so no older `site.json` undoes it.

[Deciding a write-off](deciding-a-write-off.md) has the later changes to the command and its list.

**Late Seals.** A live zone that was behind with the sink could strand a job after the list was printed, with exit code 0. The command now
waits until every other zone knows of the write-off, reaches the sink and has no transfer to the lost one. If one cannot say so, it prints what is known and fails.

**The price.** A job that a live zone had admitted from the lost one, but not yet taken to the sink, is frozen too.
It is in the list, and its copy in the live zone waits for ever.

**A wrong guess.** The test first expected that a job which had left the zone would still verify. Peers keep only the
records of their own hops, so its Create is gone with the zone. The runbook had made the same claim, and now does not.

Tests: `WriteOffIT`, with the zone's worker still running, and `LedgerConformance.nothingMoreHappens…` on both stores.

## Saying that a job is stranded

No record shows a write-off, and readers went by their own federation file. So `lineage show` and `verify --ask-sink` said "held by" the lost zone, `job show` called a job
that had *retired* there stranded, which invites making it again, and with an older file it only timed out. Having the sink sign a record into the chain would give it a key
and the chain a writer that is no zone. The sink now names the written-off zone beside each head that it gives out, by the same rule that freezes the job.

## A lost machine needs no vouching

The runbook sent an operator whose replica had lost its keys to `vouch`, since the manual says to keep no copy of
them. `keys renew-tls` and `keys add-signing` make the directory again while the site is down, and the site then
recovers by R11's first way, with no risk. That was run on a local cluster, and is now the runbook's first advice.

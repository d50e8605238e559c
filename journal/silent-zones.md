# A restored zone signs nothing

The rule is Z2 in [the manual](../docs/protocol.md#restored-zones). This note supersedes what [restored-zones.md](restored-zones.md) says of a restored zone's Aborts.

## The problem

In 0.4.1 a zone that knew of its restore still aborted every move to it, so that senders got their jobs back. Nothing else could end that state.

But its original disks might come back, and they lack those Aborts or even have an Admit. So the Aborts were marked and excused (Z6), and then signed again (Z7). Z7 let a thief of old keys take jobs, and was narrowed. A review (by a model) traced twelve accounts of bugs to what a restored zone signs or cannot sign.
Now `zone recover` and takeovers exist, so the zone can stop and name them.

## Options

| Option | Outcome |
| --- | --- |
| Keep the Aborts | No job waits for an operator. It needs the six mechanisms that the table below deletes |
| Treat the zone as lost, and bring it back by a takeover | Not built. Standbys are optional, so that zone often has the only states |
| Sign Aborts until format 7 | Not built. It deletes nothing, and a restored zone can be finalized |
| Be silent, at every format | **Chosen** |

## The rule

- A restored zone refuses every envelope, also a repeat whose verdict it has.
- A sender takes no verdict from a zone that says it is restored, and no marked one. So it ignores the Aborts of a zone that still runs 0.4.1. A sender of 0.4.1 only sees refusals, and tries again.
- The sender reclaims at once. Otherwise the recovered zone could admit the job by its backup's accepted builds.
- The sender reads the sink's head within 5 s, and not after 70 s. So a move whose Admit the sink has is still done.
- The zone's own jobs pay on, also on a new worker. `FalseCopies` stays for that.

## Before and after

| Mechanism | Before | After |
| --- | --- | --- |
| A restored zone aborts every move | Yes | Gone |
| A sender asks the sink before it takes a marked Abort | Yes | Gone |
| Original disks fetch and sign those Aborts again, and count anew after a shard's recovery | Yes | Gone |
| A shard keeps an Abort's bundle until its Return | Yes | Gone |
| A restored zone signs lost records again, with four guards against thieves and a call to the move's sender | Yes | Gone |
| A sender reclaims a returned job again, if the Abort's keys are retired | Yes | Gone |
| A peer shows a zone its records under retired keys | Yes | Only as proof of the restore |
| The sink overrules the rival of a marked Abort, and auditors excuse it | Yes | Kept, for what 0.4.1 signed |
| A sender reclaims from a restored zone at once | No | New |
| A write-off waits for a move's restored or silent end | No | New |

| Count | Before | After |
| --- | --- | --- |
| Rules Z1 to Z8 in the manual | 8 | 7, of which Z6 only covers 0.4.1 |
| Records that a restored zone may sign before its recovery | Aborts, Reassigns and any lost record | None |
| Timers (3 s to show records, 10 s for false copies) | 2 | 2 |
| Lines in `LostRecords`, `AbortsAtShard`, `AbortsOnBackups` and `ForgottenAborts`, now `RetiredCopies` | 381 | 104 |
| Lines of the product | | 349 fewer |

The review expected 458 lines and their hooks. One of its five files had already gone, and `FalseCopies` must stay.

## What it costs

- A job that is sealed to the zone waits for an operator, and so does its drain. If the zone names no standbys and is written off, that job is stranded. With 0.4.1 it would have gone back first.
- At first, a job whose hop the zone forgot before it changed keys waited for `zone recover` too. [Another rule](retiring-keys.md) ended that.
- A thief who makes a zone believe in a restore now stops the jobs that are sealed to it. In exchange, that thief can forge no verdict outside a recovery.
- Original disks that come back only after the upgrade do not sign 0.4.1's Aborts again. Those lineages verify until the keys are revoked.
- A takeover needs the zone to be stopped, since its calls end an absence. Having the sink ignore those calls was turned down: a zone's consent would then hand over jobs that it still pays.

It does not mend [the revoked hop](bugs/forgotten-hop-under-old-keys.md) or [the forgotten Seal](bugs/forgotten-seal-cannot-be-retired.md). In both, only revoked keys or nobody vouches for a record. [A later rule](revoked-keys.md) ended them.

## Wrong guesses

- **"Silence is just a partition, so write-offs already cope."** They coped with neither. The write-off of a job's *sender* became final while the receiver gave no verdict, and [stranded a job that had a standby](bugs/write-off-outruns-a-late-receiver.md). A script found that, and no seed.
- **"`ForgottenAborts` can go whole."** A snapshot's later checkpoint can displace the one that peers show in pings. The stuck job's records are then the only proof, and without it nothing would name the zone to recover. The model stalls without that (`SenderShowsAbort`).
- My first replacement for `aTakeoverIsNotTakenForAnAdmit…` passed with its bug planted, since another look-up won the race.

## Evidence

- `SilentZoneTest` has the wait and each of its four endings. [The changed tests](changed-tests/0.5.0-silent.md) are listed apart.
- Taking out the refusal, the check of the mark, the early reclaim or the early look-up each fails a script.
- `lab/models/verdicts.cc` holds in 354,153 states, and needs each of its seven rules.
- Of seeds 1 to 7,500, we ran the 2,523 that may restore a zone, on two versions of the tree. A zone noticed its restore in 784. One failed, seed 1457, and it failed alike without this change. A shard and a zone are both restored in it.
- No process test has a job that is sealed to a restored zone.

# Recovering a restored zone

**Problem.** A zone that was put back from a backup could only be written off. A tester (a model) restored one with 500 jobs. One restart since the backup had given each job a Reassign that the zone had forgotten, so all 500 stopped for good, though the zone had a state of each.

**Decision.** The sink's head is the truth about a job, and any old state can be replayed. So the zone takes each head from the sink, and goes on from it. The rule is Z4 in [the manual](../docs/protocol.md#recovering-a-zone). The options below were weighed by reasoning, and not built, unless it says so.

## Three small repairs, and not one for each case

A stale job may be held, sealed, disputed or unknown here. Its head may be any of eight records, here or elsewhere. Its state may be here, in another zone, or nowhere. One repair for each combination was too many.

1. *Catch up.* The zone takes the sink's head, and its state becomes a standby copy. If the job has left, the existing rule erases that copy. If not, the job is lost for now.
2. *Reclaim,* if a lost job's head is a Seal.
3. *Resume* a lost job from its copy. The takeovers' code fetches one if there is none.

A forgotten Seal therefore costs a Return and then a Reassign, one record more than it needs. In exchange, the Seal's path needs no state at all.

| Question | Options | Choice |
| --- | --- | --- |
| How to reclaim a Seal that is not in the tree | A new kind of transfer, which sends the sink's copy. Or the same bytes as a new leaf | The leaf. The hash is the same, so senders, receivers and verifiers need nothing new. The zone first checks its own old signature |
| Where to list jobs with no state | The leader's memory, a table, or a standing in the job's row | A standing. `job list`, `job retire`, drains and audits then work on them. An empty state in quarantine was turned down, since a retry would run it |
| Whether to reassign jobs whose heads agree | | No. They never stopped paying |
| How the policy is "set again" | Demand a higher version. Or have the request name the version that the operator has checked | The second, since setting the same rules makes no new version |

## A state can be false

A zone that missed its restore can create an id twice. The second Create's state must never run as the first's. No step of it was ever confirmed, so only a disputed state at step 0 is in doubt, and that is compared with the sink's Create. The planted bug `recovery-runs-a-false-state` shows the job running without this.

## When it ends

The zone serves again as soon as no head of its own is stale. Waiting for the whole search would let one silent peer keep it stopped.
But a peer may still hold records that the zone forgot and the sink never got. So the search goes on, and the sink goes on taking the zone's older rosters, until every peer has been heard.

## Peers and audits

An audit that fails for ever after a recovery would teach operators to ignore it. So it excuses the zone's missing records and forks from before the recovery, and names the recovery each time.
A note signed by the root key was considered for that. It adds little: a recovery already needs a new roster, and a hostile operator has the root key too.

I first had peers let go only of disputes that name the recovered zone. A dispute can name the wrong zone, when the sink does not believe the forgotten Seal and refuses the Admit after it. So during a search, every dispute is settled.
Seed 295 had just that. It also showed that the unbelieved Seal stayed unconfirmed for ever in the sound zone. A refusal now drops such copies.

## What the seeds check

Every seed that restores a zone now recovers it after the heal, and half of the restores also try amid the faults. Then every job must pay unless no zone has a state of it. No dispute, alarm, unconfirmed record or unsettled move may remain.

With a restore forced into every seed, two more cases showed. In 10064 a job stayed disputed though the sink had it as stranded. In 11136 a false branch had passed through two zones that both changed keys, so the sink could never judge it. The zone now sees for itself that one of its records is in the head's place.
Seed 20657 had such a branch in a sound zone, so peers look for that too.

**Since fixed.** In seed 21767, also with restores forced, [a refused Create stays disputed](bugs/refused-create-stays-disputed.md). It never paid.

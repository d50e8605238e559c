# Restored zones

The rules are Z1, Z2, Z3, Z5, Z6 and Z7 in [the manual](../docs/protocol.md#restored-zones). This note says why they had that form in 0.4.1. [silent-zones.md](silent-zones.md) supersedes what it says of a restored zone's Aborts, Z6 and Z7.

## The problem

The manual forbids restoring a zone from a backup, but operators do it. Testers (models) did so on real processes with 0.3.1, and saw three wrong results.

| Result | Account |
| --- | --- |
| A move hears "done" or "disputed", its job pays nowhere, and `status` blames the sound zone | [Second verdict](bugs/restored-receiver-admits-what-it-aborted.md) |
| A zone has forgotten a job, and `status` says that all is well | [Looks well](bugs/restored-zone-looks-well.md) |
| Creating that job again says "Created" | The same |

No step was paid twice. The aim was that a sound zone's job never stops for a forgotten Abort, and that a restored zone says what it is.

## Z1: where an Abort waits for its Return

| Option | Outcome |
| --- | --- |
| The receiver withholds its Abort until the sender has it | Built for 0.3.1 and dropped. It stalled write-offs, as the bug's note says |
| The head stays at the Seal, and the sink keeps the hashes of Aborts beside it | This was the plan, and was not built. It needs a new field in each job's row, and a bound on a liar's Aborts. Every reader of heads would see a Seal where the lineage ends in an Abort. Aborts that are heads already would need the old rule |
| The Abort becomes the head as before, and another verdict on its Seal may replace it | **Chosen** |

A sound zone never writes two verdicts. So with the chosen rule the heads of a sound federation are just what they were, and no row, reader or old zone changes. It amounts to keeping the hash of the newest Abort only.
The price is that a head can be replaced by its sibling. Whatever treats the head as final, such as a signature on it, must leave out an Abort. `Succession.sealBefore` gives the Seal under one.

Keeping only the newest Abort has two consequences. Each was a bug before it was a rule.

- The sender must not forget its copy of the Abort until the sink has the Return. So only the Abort's writer hears "taken" for it, and anyone else hears "behind". `lab/models/verdicts.cc` stalls without that.
- A Return that cites another Abort than the head is "behind", and not a fork. I had missed this. Random seeds found it, in 3 of 2,500, when the Return's own Abort had keys that the sink did not take at first.

The model holds in 115,411 states, with three restores of the receiver, two of the sender and two rotations. Each of its five rules is needed. It leaves out Z2, Z3, liars and revoked keys.

## Z2: what counts as proof

A zone that takes itself for restored stops until it is recovered, so nobody else's word may be enough.

| Proof | Shown by | Why it cannot be made up |
| --- | --- | --- |
| A checkpoint that is not in the zone's tree | Shards, and peers that have verdicts or a witnessed checkpoint | The zone's present keys signed it, or it has [a tag](bugs/forgotten-hop-under-old-keys.md) |
| A newer roster | Shards | The root key signed it |
| A newer advert | Shards and peers | It has a tag, an HMAC under a key in the zone's log |

The plan had a peer show "a newer policy". Policies are not signed, so any peer could then have stopped any zone. Making each policy a leaf of the tree would have changed what exports and verifiers must understand. The tag costs one logged key.

Peers show checkpoints as well as shards do. Otherwise a zone that forgot an Admit before it reached the sink would look well, though its sender had said "done".

**Retired keys alone are not believed.** A thief of old keys could otherwise stop a zone, though a rotation promises that old keys certify nothing new. So a cold zone [refuses to rotate](bugs/restored-zone-misses-its-restore.md) until it has heard from everyone. If it is forced to, it believes the old keys until then. `RunbookIT` also revokes one, and replaces the key for tags on the disks, to make a fork on purpose.

**A deposed leader** lacks its successor's checkpoints. So a leader that finds something missing waits for a barrier and looks again. A restored sink only shows older checkpoints, which the zone has.

## Z2: what a cold start is

| Option | Outcome |
| --- | --- |
| Every new leader compares | One more round trip after each election, and no verdict while the sink is down. Turned down |
| Log each process's id, as the sink does | Needs a new row, and so would not work before `finalize` |
| Each process remembers which shards and peers its zone has compared with, and the leader's roll call tells the followers | **Chosen.** It needs only memory |

A follower hears within two seconds. If it is elected sooner, it compares again. A replica that outlived the restore would skip the wait, as would a snapshot of running machines. They still compare at every probe, and no payment depends on the wait.

The wait covers every record, and whatever a peer would keep: adverts and proofs of consistency. Sending matters because a restored zone's new checkpoint could grow past the one that gives it away.
Seals from before the backup are sent to their receivers again, which is no different from a late message.

Only a peer may have the proof, so the zone waits for all of them, but for only 3 s after a shard's answer. Waiting longer would let one dead zone stop every other after a blackout. A peer that comes later is compared before the zone deals with it.
A shard that is itself waiting after a cold start may be restored too, so its answer clears nobody.

An envelope can hold several shards' jobs. Refusing it whole would let a dead shard hold up the others, so the receiver judges the part that it can.

## What a restored zone still does

It aborts every Seal, so that sound senders get their jobs back, and it takes the Admits of its old transfers. It [signs nothing else](bugs/true-disks-count-as-restored.md), since its true disks would lack that. It [changes workers with no record](bugs/restored-zones-jobs-stop-with-their-worker.md).
A move is refused with an error and not with an outcome, since the zone may have forgotten the true one.

Peers hear "restored" in each answer to a ping, and do not log it. It was first part of the advert, which [stopped the zone for good](bugs/true-disks-count-as-restored.md) even on its true disks.

Peers take only an advert with a higher version than they have, and a restored zone counted through versions that it had used. Its peers then never learned its new keys, and a sound sender's job stayed sealed.
My first fix raised the version only when the zone noticed. Seed 898 then had a zone that rotated first. So from format 5 every version is at least the time. With a clock that was a day behind that failed too, so a peer also takes any advert that has a newer roster.

## Z5

The sink keeps only each zone's newest roster, and may never have seen the one that it needs. So the sender brings the older roster, which the root key signed. The sink judges it as an auditor would, with `Rosters.objection`.
Rosters go with each repeat of an advance, so an ordinary move carries none. From format 6 an older one counts [only for an Abort that replaces another](bugs/retired-keys-forge-a-verdict.md).

## What was deleted, and what could not be

The leader no longer guesses from the head's position that its zone has lost records (`isAheadOfItsHolder`). Such a job is disputed by the ordinary rule, when the sink refuses its next record. Applying an old entry still has that branch.

I had hoped to delete the handling of several branches in `Confirmations` and `Advancer.ofOwnBranch`. They stay, because a lying zone and a restore that goes unnoticed still make branches.

## What the seeds check

Before, a seed with a restored zone checked only payments. `RestoredZones` now allows just the outcomes that [the promises](../docs/promises.md#after-a-zone-is-restored) list. After the heal it restarts the restored zones' workers and rotates old keys, as the runbook says, and then every other job must pay.
Restores are cold, of running machines, or unnoticed. They hit one zone or two, with old workers or new, before and after rotations. Some backups lack only a policy, or the Admits of open moves, and start cut off from their peers. Operators then ask for new keys, with and without force, and for policies, and sometimes put the true disks back. A zone that never compared on the backup must then be sound, with no alarm about it, and its jobs must pay. So must those that a restored zone rightly holds.

One run of seeds 1 to 15,000 broke no promise. These many of them reached each situation:

| Situation | Seeds |
| --- | --- |
| A zone noticed its restore | 1,263 |
| Both ends of a done move were restored | 746 |
| A zone was restored to before a rotation of its keys | 360 |
| A zone forgot an Abort | 359 |

The 500 fixed seeds catch the planted bugs `abort-is-final` (Z1), `restore-not-compared` (Z2) and `forgotten-id-created-again` (Z3). A script catches `older-roster-refused` (Z5).
At first only a few of them did, and a change of dice lost Z2 and Z3 altogether. So after that run a restore was made to bring its own work: a job to forget, a repeat of its create, and moves while the sink's answers are late. Then 18, 10 and 18 of the 500 seeds caught the three bugs.
One failure was the simulator's own: a zone that was shown nothing also dropped the proof from the answers that it relayed. A real relay could do that only by lying.

After a restore, the seeds also require that drains end, and that calls are answered, [except a restored zone's own aborted moves](bugs/true-disks-count-as-restored.md).

## Ending it

[recovering-a-zone.md](recovering-a-zone.md) has the way out of the state "restored".

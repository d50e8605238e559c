# What the sink has taken needs no signature

The rules are Z4, Z5 and Z9 in [the manual](../docs/protocol.md#restored-zones).

## The problem

A revocation costs a sound zone nothing, since it certifies its whole tree again. A restored zone cannot do that for the records that it forgot. Three open bugs came from code that still wanted a good signature on such a record.

| Bug | The record | Who wanted the signature |
| --- | --- | --- |
| [Revoked history](bugs/revocation-breaks-a-recovered-zones-lineages.md) | In the sink's chain | Auditors |
| [Forgotten Seal](bugs/forgotten-seal-cannot-be-retired.md) | The sink's head | The Seal's receiver |
| [Revoked hop](bugs/forgotten-hop-under-revoked-keys.md) | Only in another zone | The sink |

## The rule

The sink checked a record's signatures when it took it, and the hashes of the chain have fixed that record since. So others go by the chain, and nobody signs the record again on the word of revoked keys.
A record that the sink has not taken has no such witness. A thief can make the same bytes, so the job waits and the zone's operator decides.

- An auditor counts the sink's copy if the writer says that it was restored since, or [is known to be lost](bugs/revocation-breaks-a-lost-zones-lineages.md). An export marks that record, and verifies only with the sink's confirmation.
- A recovering sender that cannot show its Seal asks the receiver to abort the sink's head. Its Return follows the sink's Abort. That also covers a Seal from before format 7, of which the sink has no copy.
- `zone recover --trust-revoked-keys` lets the sink take other zones' copies until the search ends. The zone's present keys sign that with the shard's challenge.

A thief of revoked keys alone can do no more than before. With the sink's help a thief can now forge history, which the commands mark. The sink was already trusted to say who pays.

## Options

None but the chosen one was built.

| Option | Why not |
| --- | --- |
| A recovery signs again every record of the zone that the sink has | The zone does not know where its history forked, so it would read every bundle of every shard, archives too. It misses keys that were revoked before the restore. And its signature would say more than it knows: it would hide that only the sink vouches for the record |
| Any record counts if a certified one cites it | The citing zone may be the thief's helper |
| Every confirmed export outlasts a revocation | It needs no mark. But exports from before a theft was noticed would go on verifying unchanged |
| The sender takes the job back with a Takeover | That cites an absence, and there is none. It would also void an Admit that the sink has yet to hear of |
| A recovery always trusts revoked keys | A theft is one reason for a recovery |

## What it costs

- It deleted no code. The three bugs had one cause, but each was in another program.
- An export with such a record needs a sink with an off-site log. Both of our verifiers know the mark. One that does not rejects the export, as it did before.
- An export's mark is not signed. Anyone can add it to an old confirmed export, which then verifies with the warning. So the warning says only that the keys are revoked and that the sink vouches.

## What could go next

A recovering sender still puts a Seal that it can check into its tree, since a receiver of 0.4.1 must be shown it. A receiver also still reads an absent sender's Seal at the sink. Aborting the sink's head could replace both, once no zone runs format 6.

## Wrong guesses

- **"[The snapshot that misses its restore](bugs/snapshot-with-new-keys-misses-its-restore.md) is the same bug."** No key is revoked there. The sink had the proof, and dropped it.
- My first draft sent the zone's claim only until the shard believed it. So the operator could neither give nor withdraw the trust during a search. Three scripts failed.

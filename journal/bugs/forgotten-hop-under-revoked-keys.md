# forgotten-hop-under-revoked-keys

**Found by** the tester of the fixes to restored zones (a model), in 2 runs of 2.

**How it showed.** A job passed through a zone before the sink heard of it. That zone was restored, and its keys were revoked with `--accept-risk --revoke`. The job then stopped in a sound zone. No step was paid twice.

**Cause.** A revocation has the sink retire the keys at once, and not [after every zone has brought its copies](../retiring-keys.md). Those copies then count for nothing, even in a recovery.

**Why no rule can decide.** A thief of the zone's disks can make the very same records and tag. So no rule can take them and also end that thief's power. We found three ways round that, and built none.

| Way | Why not |
| --- | --- |
| The revocation waits for the copies | The hop is unheard only while its holder is cut off, so the wait could be long. A thief's helper could make it last for ever |
| The move's sender goes back to its Seal, and asks for an Abort | It may have said "done". If it had a Return, it would write a second, so a sound zone would fork |
| The recovering zone writes new records in the place of the revoked ones | This could work. But it needs an Admit with no state, the sender's word that it has closed the move, and a rule for a job that the zone had refused. That is a new mechanism of the kind that bred these bugs |

**Fix.** So the job waits, and the operator decides. The recovery waits too, and names `zone recover --trust-revoked-keys`. With that, [the sink takes the copies](../revoked-keys.md) until the search ends.

**Tests.** `RotationTest.aHopUnderRevokedKeysCountsOnlyOnceTheRecoveryTrustsThem`, `soDoesAnAdmitThatOnlyItsSenderHas` and `thatTrustEnds…`.

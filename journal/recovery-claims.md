# A zone signs its claim to be recovering

## The problem

While a zone is being recovered, the sink takes its peers' copies of records under its retired keys (Z5). The zone said so in a probe, which [one replica's TLS key could forge](bugs/tls-key-claims-a-recovery.md). The claim must come from the zone's present signing keys, and an old one must be useless.

## Options

| Option | Outcome |
| --- | --- |
| Send a checkpoint with the claim | It proves nothing, since peers have those |
| Put the start and the end of a search in the tree | Every reader of trees needs a new kind of leaf, and the shard must store the last end |
| Sign the time | A wrong clock would then decide safety |
| The zone signs each shown record again, and the sink takes no retired keys | That is 0.4.1's Z7, whose guards against thieves bred bugs. A forgery would also enter the zone's tree |
| Sign a challenge from the shard's leader | **Chosen** |

The shard stores nothing and has no timer. The zone logs the challenges, so each replica signs only what it has applied (R9). The signature travels with that of the next checkpoint, so replicas need no new message.

A search now also waits until the shard believes it. Before, a shard's new leader could have missed the claim while the search counted its five quiet seconds.

## What it costs

It adds 285 lines. A recovery starts about a second later, and each replica signs twice for each checkpoint until the search ends.

Raft trusts its members. So this stops a thief who calls the sink with a replica's TLS key, and not one who can also reach the zone's replicas and get an entry committed there.

## Tests

`RetiredKeysTest` tries a bare claim, one under retired keys, one key counted twice, and the true claim of a recovery that has ended. Its known bug keeps its assertions. In `LastCopiesTest`, the helper that plays the zone now signs the challenge, and the assertions are unchanged.

A second reader (a model) found both as strict. It also read `RecoveringZones`, `Claim` and `OfferedRecords` against Z5 and the manual's page on security, and found no difference. A thief of one replica's TLS key can still make the shard forget a true claim, with a probe that claims nothing. That only delays the recovery, until the certificate is revoked.

# One signature for a whole tree

**Problem.** Nothing may leave a zone without a quorum's signatures. A drain seals 150,000 jobs, and a key in
hardware makes about 300 signatures a second. With a signature for each seal, and two of three keys needed, that
is 300,000 signatures from three keys: 333 s at best, against a floor of 300 s and a target of 5 s. The etcd
baseline showed the same with keys in memory: 9.0 s signed, 3.5 s batched and unsigned.

## What is signed

| Option | Signatures for the drain | Verdict |
| --- | --- | --- |
| Each seal | 300,000 | Built and measured below. It misses the floor. |
| Each batch, as a tree of its own | Two for each batch | Not built. Batches are unrelated, so a zone could rewrite one unseen, and a new key could not vouch for old records. |
| The root of one tree, on a timer, as CCF does | Two for each tick | Not built. The tick adds to every move; CCF's default of 1 s is twice the whole budget. |
| **The newest root of one tree, whenever records wait** | Two for each round, however many wait | Chosen |

An idle zone signs at once, and a busy one batches by itself, because records gather while a round is under way.
One growing tree also gives consistency proofs, which expose a zone restored from backup, and lets the newest
certificate cover every old record. So a zone stores no certificate for its own records.

The tree is RFC 6962's and the checkpoint is C2SP's, so others' code can check them. `verifier-go` is the evidence.

## What batching buys

9fb3a46 ("Try a signature for every seal") ends each round at the next Seal, and its child 3c49a8d goes back to the
newest root. Each ran `custody scenario drain-storm --jobs 30000` once: 30,000 moves a minute, with each key held to
300 signatures a second. That is a fifth of the usual jobs, since the first would need about 15 minutes for them all.
They had 10 cores of a shared machine, at a load average of 110 to 170.

| | Every seal | **Newest root** |
| --- | --- | --- |
| Draining 30,994 jobs | 191.3 s | 62.6 s, which is the pace |
| Their handoff, p50 and p99 | 20.1 s, 62.0 s | 300 ms, 584 ms |
| Longest blackout | 62.9 s | 1.05 s |
| Most transfers unsettled | 11,441 | 623 |
| Signatures a move, by all replicas | 5.3 | 1.8 |
| CPU a move | 22.2 ms | 12.0 ms |

The trial reached only 162 moves a second, because it runs one round at a time. Overlapping rounds could bring it
near the keys' limit, which is still short of the 500 asked for. The worse harm is the blackout: a job that waits for
its signature is already stopped.

## Whose Ed25519

One thread, 256-byte messages, warmed, on a busy machine:

| Provider | Signs a second | Checks a second |
| --- | --- | --- |
| JDK 25 | 1,900 | 2,000 |
| Tink 1.24 | 11,000 to 16,000 | 5,000 to 6,000 |
| Bouncy Castle 1.87 | 29,000 to 34,000 | 16,000 |
| **Amazon Corretto (AWS-LC)** | 100,000 | 27,000 to 34,000 |

Every replica checks foreign evidence itself, and the JDK's 1 ms for a quorum would be paid on each apply thread
in a move's path. Corretto's is used where its native library loads, and the JDK's elsewhere. Both go through the
provider interface, as a PKCS#11 token does.

## One proof for many records

With signatures shared, the proofs are the cost: an ordinary one is several times its record's size. A bundle
carries only the hashes of the largest subtrees that hold none of its records. Measured by `BundleBenchmark`, for
each record, in a tree of a million; the times include parsing and hashing the record.

| Records | A proof each | One bundle |
| --- | --- | --- |
| The newest one | 384 B, 3.3 µs | 384 B, 2.8 µs |
| The newest 100 | 419 B, 2.5 µs | 3.5 B, 0.8 µs |
| The newest 1,000 | 528 B, 4.0 µs | 0.4 B, 0.7 µs |
| 1,000, every 39th: one destination's share of a drain to 39 zones | 624 B, 5.8 µs | 167 B, 2.7 µs |
| 1,000 anywhere: a page of an audit | 639 B, 7.2 µs | 292 B, 4.1 µs |

A quorum's signatures add 183 B and 68 µs, once for the bundle. A bundle is never worse, so zones send and store
nothing else. A plain range proof would have served only the first three rows. An opened bundle keeps the part of
the tree that it reveals, so a smaller bundle, or one record's ordinary proof, is cut from it with no hashing.
That is how exports stay in the standard form.

## Old keys: a wrong first answer

At first `verify` accepted any roster that the zone's root key had ever signed, on the reasoning that old hops must
verify after a rotation. Zones and the sink were safe, since their logs know which roster is in force. Offline, two
discarded keys could certify anything for ever. Writing the test for "a retired key certifies nothing new" showed it.

| Option | Why not |
| --- | --- |
| Put the newer roster in the export | The forger leaves it out. |
| Bound the old roster by the tree's size at the rotation | The forger signs a small tree. Only a consistency proof would catch that, and an old export cannot have one. |
| Accept only the newest roster | Every rotation would void every export. |

So the knowledge goes where the verifier's trust already is, in the federation file. A retired roster certifies no
record dated after its retirement, which keeps old exports good. A thief can backdate, so a key that may be stolen is
revoked and certifies nothing. That loses no history: a new export has every old record under the present keys.

## Where we are stricter than the standards

C2SP has verifiers ignore unknown signatures, so that witnesses can add theirs, and Go's `note.Open` also skips a
repeated signer and is content with one. Exports have no witnesses, and an ignored line is a place where a changed
byte goes unseen, so both verifiers reject such notes. The JDK's base64 decoder ignores spare bits, and protobuf
takes the last of a repeated field; both are refused too. As a result, each of 3,000 random flipped bits in an export
is rejected.

## Checks

The tree matches the published Certificate Transparency roots, and a transcription of the RFC's definitions for every
proof up to 70 leaves. Every parser has a seeded fuzz test. A coverage-guided run of 967,000 inputs found nothing:

```sh
JAZZER_FUZZ=1 mvn -pl lineage -am -Dquick test -Dtest='ParserFuzzTest#anyBytes'
```

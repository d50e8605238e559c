# Records at the sink, and takeovers

**The problem.** A destroyed zone's jobs had to be created again under new ids, and their lineages could never be exported again.

## Keeping records at the sink

| Option | Why, or why not |
| --- | --- |
| A row for each record, with its own proof | Each would repeat the certificate and about 20 hashes, and cost a row |
| The bundle as it came | Cheapest to write. But reading one record would hash up to 2,048 |
| **The bundle in parts of 32, eight to a row** | Cutting needs no hashing, since the opened bundle has its subtrees. Each record's hash gets 8 bytes for its part's number |

Only the last was built. Its cost was measured by applying the same advances to a shard of format 4 and one of format 5, in memory. Records had 145 bytes, and the tree 700,000 leaves. The times are the last two of four rounds, in thread CPU on a busy machine, without the check of signatures.

| Records in a bundle | Bytes stored for a record, before and after | µs to apply it, before | After |
| --- | --- | --- | --- |
| 1 | 147, 841 | 3.3 to 3.4 | 4.6 to 4.8 |
| 512 | 151, 327 | 0.8 | 0.9 to 1.1 |

A move has two records. So a lone move adds about 1.4 KB and 3 µs on each replica of the sink, and a drained one 350 bytes. RocksDB's work on those bytes was not measured.

A bundle is archived once the payment after it is. That needs no dates, no second limit and no check of the off-site log. Bundles go before further payments, so a call after a crash writes the same file, and needs no logged plan.

A lineage now verifies whoever supplied its records. That a zone has lost one is a finding of the audit, and no longer a fault of the lineage.

## Takeovers

- **A pending Takeover is not in the job's row.** As one more unconfirmed record it would have met every rule about branches. It is in a row for its batch, and three places ask whether a job has one: the receiver, the sender and the copies.
- **The sink has no new answer for "taken over".** The head's epoch already says so, since only a Takeover passes a multiple of 2³². One function, `Taker.dropBefore`, serves the old holder, a void receiver and the taker.
- **Finding the jobs.** A list from the sink is one page for each round trip. So a standby first looks up its own copies, 24 batches at once, and lists only what is left. Fetches are limited at first, since another standby probably has the copy.
- **The receiver reclaims for itself.** The design had the standby send the reclaim. But a zone takes Seals only from their writer, so the standby sends only the job's id, and the receiver reads the Seal at the sink. The same reminder makes a sender bring an Admit that only it has.
- **A refusal must be final.** The sink answers `FORKED` only if the head has moved or the absence can never permit the record. Otherwise it answers `BEHIND`, since a late copy of the request might still be taken.
- **A standby with no worker for a job takes it anyway.** The job can then be moved. If it were left, a write-off would strand it and erase its copy.

## Confirmed exports (T11)

**The problem.** A zone that is cut off goes on signing. Its branch and the standby's both verified offline, and nothing in a file said which one paid.

| Whose key signs | Why, or why not |
| --- | --- |
| A roster of new Ed25519 keys for each shard, with a majority signing | The strongest. But every existing sink would need its root key and a new file on each replica, and rotation, revocation and recovery would each need a second procedure |
| One key in the shard's log | It would be in every backup, and the root key would have to vouch for it after the first start |
| **The leader's TLS key** | The federation file already vouches for it, and already says when it is revoked or its replica is removed. A recovery removes every replica. It proves offline just what `--ask-sink` proves online |

Only the last was built. Its price is that one stolen key can confirm a false branch, if a zone's majority has signed that too. Replacing a replica also makes the exports that it signed unconfirmed.

- **The signature comes with the heads.** A second call could find that a job had moved on, and would need the records' history.
- **One signature covers a page of heads,** as a Merkle tree. A signature for each job would hold the sink's loop for a thousand of them.
- **Nothing is signed until someone exports,** so a move costs nothing more. The sink stores one note for each absence, since a zone's newest note may no longer name the standby.
- **An Abort is never confirmed.** The design said "the sink signs only shipped records". That is not enough, since a Takeover replaces a shipped Abort (Z1).
- **With no off-site log nothing is confirmed,** since a restore could then lose a signed head unnoticed.
- **While the log is away, the heads come unsigned after 2 s.** Refusing would have stopped exports that worked in 0.3.1.

## Saying what is left, and what would be

- **The standbys give the reasons.** The command could have guessed from policies and `status`, but only a standby knows whether it has a copy. One function both refuses a Takeover and words the refusal, so the two cannot drift apart. The command passes the sink's heads along, so a zone makes no call and remembers nothing.
- **The holder judges a standby's room,** from what the standby already offers for moves. The standby could count its copies instead, but it has none yet at `standby set`, which is when the warning is most use. The holder keeps one sum for each standby and kind.

## What the simulator found

At first about 5% of ordinary seeds had a takeover. [Later runs](promises/seeds.md) have many more. With standbys forced on in every seed and runs of at least 20 s, 39% do. Two such campaigns of about 1,600 seeds each found [a drain that missed jobs](bugs/drain-misses-a-taken-over-job.md), and a written-off zone that got verdicts on its reclaims. A third, of 600, found [a false "done"](bugs/done-after-two-takeovers.md). None found a step paid twice.

## Speed

One drill, on a few cores of a busy machine: 50,000 jobs of 1,000 bytes, two standbys 100 ms from the sink. They all ran again 7.7 s after the order, and the promises held. [A million jobs](a-million-jobs.md) later took 73 and 85 s.

## Open, by reading

- The planted bugs are caught by scripts. Whether random seeds catch them was not tried.
- Every standby lists the shard's jobs every 16 s for as long as a zone is absent, and the command counts them each second.

## The model and the outside check

`lab/models/takeover.cc` has T5 and T7 to T10. Its 18 cases take 4 s of CPU, and the wider ones are in `long-cases`. No model has the present rules for copies, or T11.
The outside check plays one takeover, last of all, since its other scenes test a sink with no off-site log. Its random faults include none.

# Auditing a federation that keeps moving

**Problem.** An audit must check 2 million jobs in five minutes, with no snapshot of the whole federation to
read: nothing coordinates zones. Lists read at different times show a moving job in two zones or in none, and a
false alarm is nearly as bad as a missed fault.

## Order in place of a snapshot

The sink's head is read first. A zone commits and certifies a record before the sink hears of it, so everything up
to that head already exists and never changes. Chains are traced back from it by their hashes, and later records
are ignored. A job whose holder does not match is looked at again, sink first and then zones; in that order a zone
may be ahead of the head but never behind it. Pausing moves, or retrying until two reads agree, was not needed.

That reasoning missed one case, found by reading what a zone answers. A zone that has retired a job still lists it
as waiting until the sink's reply arrives (R6), and the audit took that for a holder of a retired job.
`AuditIT` now has the case, beside zones made to lie in each way that the audit should catch.

## Cost

Jobs go by in pages of 1,000, 16 pages at a time, so memory does not grow with the federation. Each record names
the other end of its hop, so a page asks only the zones on its chains, once each. A zone answers with one bundle
under one certificate: two signature checks for hundreds of records. A site that fails to answer is given up on for the
whole audit, so a dead zone costs one wait and not 2,000.

`EvidenceBenchmark 8 2000000`, three runs each, with start-up, on 32 cores under a load average of 50 to 70:

| Command | Work | Time |
| --- | --- | --- |
| `audit` | 8 zones, 2,000,001 jobs, 3,002,001 records | 33 to 35 s |
| `audit --zone z01` | 312,501 of those jobs | 54 to 57 s |
| `lineage export` | 1,000 hops, 1.8 MB | 2.6 to 3.0 s |
| `verify` | That export | 1.0 to 1.2 s |

One zone is slower than all, which was a surprise. It learns which jobs were ever there by asking that zone about
every id, so one leader's thread does 2 million lookups. Reading the zone's tree instead would be quicker, but would
miss exactly the records that the zone has lost.

These runs had no link delay. The sink's pages are read one after another, so each 10 ms of round trip to the sink
added 20 s for 2 million jobs. Those pages now hold up to five times as many heads.

They also had no workers. With the 2 million jobs paying, at d27f02e, an audit checked 6,600 jobs a second, which is just about the
five minutes allowed. In `custody up`'s own heap of 640 MiB it checked 1,400: the sink could not cache every job, its loop was saturated with
payments, and the audit waited for each page of heads. We stopped both runs early, and did not profile the first. [Newer figures](fairness.md#measured)
are with reads in slices.

## Departures of a period

`departures` read the whole tree, since clocks can step back: 7.7 s for the last second of 500,000 records.

| Option | Verdict |
| --- | --- |
| Date each record no earlier than the last | One wrong clock would misdate every record until that day came |
| A binary search by the auditor | Silently misses Seals after an honest step back |
| An index in the leader's memory | Each new leader would read all of history |
| **Rows that span the leaves of each second, five minutes and day** | Chosen. About three writes a second |

The zone's answer is only a hint. The auditor proves every leaf from a record before the period to one after it, so a false hint costs
time. What a lying zone can still hide from a short period is a Seal that it dated out of order when it wrote it. It could as well
have dated that Seal outside the period. Verdicts are now fetched by epoch, where each page of Seals fetched its jobs' whole lineages.

The first index went by each entry's time, and its test fed it times directly. But a Seal is dated when its job was told to stop, which can be seconds before its
entry, so an honest zone's Seal was missed if a thousand later leaves lay between. The index now takes each record's own time. It starts afresh under a new key, and older
leaves count as undated.

In a zone with 500,000 records, one second with 100 Seals now takes the command 0.7 to 0.8 s, its start included, in three runs on 8 cores
(`QueriesBenchmark 2 1000000 3 100 departures`). Pages end 16 leaves past the period, and not at the next thousand; that was not timed by itself.

## The start of `verify`

Under that load an empty command takes 0.8 s, loading the native Ed25519 library 0.3 s, and 2,001 records 0.2 s. The
JDK's own Ed25519 saved 0.3 s with five zones' signatures to check, but it is 15 times slower for each, and an export
made of peers' copies has thousands. So the library stays, and loads while the federation file is read. Compiling with
C1 alone cut the CPU time by a third and the wait not at all.

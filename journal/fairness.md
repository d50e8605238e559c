# Reads that do not delay moves

**Problem.** One thread runs a zone's leader, and it answered each read whole. Auditors who fetched long lineages took
the p99 of moves to 27 s. Three thousand lookups by label, or one dry run of a rule, stopped the zone for longer. Any
site's auditor may make these calls.

## Where reads run

| Option | Verdict |
| --- | --- |
| Refuse reads while moves wait | Needs a guess at "busy", and an audit then never ends at peak |
| Another thread, on a snapshot of the rows | The newest rows, tiles and leaves are in the loop's memory, so each would need a safe copy. Listings and dry runs need the leader's own state anyway |
| Followers | They have no certificate, and a read must cover what the sink has confirmed. Clients would need a second stream to each site |
| **Slices on the loop, in turns** | Chosen at first for every read, at the sink too. History has since [left the loop](#history-on-another-thread) |

Only the last was built. Every second turn of the loop ends with reads until the clock's next millisecond, and then asks for another
turn. So a message of a move waits a millisecond at most, and an idle loop gives reads all of its time. The price is that a zone
serves history with one core. If that is ever too little, followers are the next step.

A query is a `Work`, whose steps are small: one job of a dry run, 64 of a listing, 16 records with their proofs. A page of a
lineage is therefore many bundles under one certificate. Each repeats the top of the proof, and the signatures are checked once.

Turns go by caller and kind of call. With callers alone, an operator's dry run would hold up their own `status`. A line works on
one query at a time, which also bounds half-built replies. `GetJob` takes no turn, since a move begins with it.

## Labels

An index in the rows would add writes to every move, on every replica, for a lookup that most zones never get. So the leader
indexes a label's key in memory when it is first asked for, and keeps three keys. It only adds. Jobs that have left are skipped
when read, and a column that has doubled is dropped, so no change of a job can be missed and leak. Several labels are intersected by
letting each column skip to the other's next match, which needs no guess at the rarest.

With 50,000 jobs, 3,000 lookups at once took 2.1 s with the client's start, and the slowest move beside them 0.2 s.

## One rule for shares

A limit for each caller and one for all are two constants, and enough greedy callers still shut everyone else out. Switches share
their buffers by a better rule: each may hold as much as is still free. One caller gets half, n of them get 1/(n+1) each, and some is
always left. `Allowance` does this for reads by caller and for creates by shard, and `Intake` for gRPC's single calls.

## Measured

`QueriesBenchmark 4 400000` runs four zones, the sink, 6,700 payments and 500 moves a second, and the readers, on one machine of 8 cores.
That machine was two thirds busy before any read, so the figures mix waiting for the loop with waiting for a core. Cells are the moves' p99 in ms,
and how long the reads took.

| Slices | Run | No reads | 150 lineages of 1,000 hops, offered in 15 s | An audit of 405,050 jobs |
| --- | --- | --- | --- | --- |
| In a loop that paused between turns | 1 | 55 | 70; 49 s | 100; 94 s |
| After every turn | 1 | 50 | 90; 25 s | 155; 74 s |
| | 2 | 76 | 109; 21 s | 130; 50 s |
| | 3 | 44 | 62; 18 s | 81; 50 s |
| **After every second turn** | 1 | 57 | 86; 37 s | 130; 73 s |

A loop that also runs its sockets sends a turn's output only after that turn's slice, so a move waited for two. Resting every second turn added 4 ms
to the median beside lineages, where the first run without it added 11, and it served them more slowly. That is one run, and moves come first.

**Both goals are missed here:** under 25 ms added, and 2 million jobs audited in two minutes. The second was not tried at its size. A busy zone's leader was the
limit, at roughly 100 µs a record. In a profile nearly all of that was RocksDB: a seek for each job, and a page and two tiles for each record. Forty zones would
share that work ten times wider. For one zone the cure is history in files that another thread can read.

In a drill with 580 audits of 1,200 hops, 300 of them at once, beside 300 moves a second over a link of 60 ms, p99 was 177 ms on a heavily loaded machine. It had been 27 s.

## History on another thread

Beside 500 moves a second on 8 cores, slices gave reads 0.3 of a core, at about 50 µs a record. Ten lineages of 1,000 hops a second need half a core in each zone, so they
queued for 9 s. The first table rejected another thread because the newest rows are in the loop's memory. But the loop can simply store them.

| Option | Verdict |
| --- | --- |
| Make the overlay and the caches thread-safe | Every apply would pay for the readers |
| Find the places on the loop, and prove them elsewhere | Finding them was a third of the cost |
| Stream each zone's tree in order, and sort it at the auditor | About ten times less for the zones, by estimate, but it needs temporary files and helps no single lineage. Not built |
| **Hand the loop's batch to the writer early, and read a RocksDB snapshot** | Chosen, for records and for the sink's heads. One batch serves every query that is waiting |

A page is now one plain function, where it was a machine of small steps. Listings and dry runs need the leader's own state, and stay in slices.

The first version took no snapshot, since history only grows. But a job's latest hops are in its row, which moves between two tables, and a reader could miss it in both. A snapshot
in turn keeps deleted states in the files, so a purge waits for the one that is open.

`QueriesBenchmark ZONES JOBS 3 RATE nothing lineages audit`. Cells are the p99 of small moves in ms, run by run, with the auditor on the same machine.

| Machine and load | Reads | No reads | Ten lineages a second | An audit |
| --- | --- | --- | --- | --- |
| 8 cores, 3 zones, 150,000 jobs, 200 moves a second | In slices, one run | 36 | 47; each took 363 ms | 56; 17.6 s |
| | Off the loop, one run with only this and the worker's changes | 29 | 51; 119 ms | 113; 12.3 s |
| | Off the loop, with the round's other changes | 24, 17, 19 | 39, 28, 30; 65 to 88 ms | 94, 80, 61; 9 to 11 s |
| 32 cores, shared, 4 zones, 400,000 jobs, 500 a second | Off the loop | 22, 32, 25 | 22, 24, 27; 70 ms | 33, 32, 33; 12 s |
| The same with 2 million jobs, one run on a busier machine | Off the loop | 53 | | 47; **48 s** |

So the change makes reads fast, and by itself did not lower p99 on 8 cores. There moves already take five cores, and an audit now takes the rest: the readers one and the auditor
1.6. **With cores to spare both goals are met. On 8 an audit adds 63 ms, which misses the bound, and is worse than in slices.** A lower priority for the reader was not tried,
nor an audit over long links, where it waits a round trip for each 5,000 heads.

## Reads shared a thread with moves

A drain's hashing was later put on the readers' thread. So each run's states and verdicts waited behind a page of an audit, and behind the batch of rows that the page waited for.
A review found it by reading. They now have a thread each.

## With the launcher's flags

The figures above had a local cluster's flags. With the launcher's, a zone's heap shrank to 79 MiB around 53 of live data, which left 20 for the young generation. Beside an audit its leader then collected ten times a second and marked
twice a second, each time with a pause of 17 to 27 ms. With a least heap of 160 MiB it collects four times a second and seldom marks. Replicas then held 291 to 368 MiB. The peak in drains was not measured again.

`QueriesBenchmark 3 150000 3 200 nothing lineages audit`, with the auditor on the same machine. Cells are the ms added to p99, run by run.

| Machine | Version | Ten lineages a second | An audit |
| --- | --- | --- | --- |
| 8 cores | As it was, two runs | 34, 17 | 128, 79 |
| | The auditor under `nice`. **Dropped** | 35, 33, 40 | 157, 110, 111 |
| | The reader rests after it has waited for a core (58bb85d0). **Dropped:** the audit took half as long again | | 95, 39 |
| | **A least heap of 160 MiB** | **28, 2, 15** | **101, 88, 97** |
| 20 cores of a busy 32 | As it was | | 37, 44, 53 |
| | **A least heap of 160 MiB,** at a quieter time | -8, -6; the third was cut short | **26, 21, 37** |

**Lineages meet the bound. An audit misses it: by 1 ms with cores to spare, and fourfold on 8,** where the loops wait twice as long for a core as they run. Listings took only 3% of a leader's loop.
What remains is to make an audit cheaper: streaming each tree in order, in the table above, is still the way.

We also tried `-XX:-ClassUnloadingWithConcurrentMark`, with which most of those pauses took 2 to 8 ms. It was not kept, since we had not shown that dead compiled code is still freed with it.

## Long lineages

`custody scenario chain-growth` at 6e19ce98, once, on 8 cores, with 500 moves of each age.

| Hops | 0 | 1,000 | 5,000 |
| --- | --- | --- | --- |
| Handoff p50 / p99, ms | 246 / 421 | 246 / 417 | 245 / 429 |

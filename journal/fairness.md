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
| **Slices on the loop, in turns** | Chosen: one mechanism for every read, at the sink too |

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

# Why big states delayed small moves

**Problem.** One move of 4 MiB a second added 44 to 66 ms to the p99 of small moves, against a bound of 25, though it enters the log [in pieces](job-table.md#big-states-in-pieces).

## Finding it

`QueriesBenchmark 2 20000 3 100 nothing big-states`, on an 8-core virtual machine, says in which phase the slowest hundredth spent their time. It was nearly all in waiting for the verdict.

| Suspect | Finding |
| --- | --- |
| The worker's one stream | No: stopping took those moves 5 to 9 ms, against 2 or 3 |
| Reading the state from RocksDB on the loop | No. A profile showed 150 ms of reads, but they were each small move's look-up of its request. The state's took 4 ms |
| Hashes and copies on the loops | Each stalls a loop for under 10 ms. Together they add about 10 ms to moves that overlap a big one |
| **The UDP socket** | The kernel counted about 100 dropped packets for each big move. A default socket holds 10 ms of a big message, so any pause of the receiver loses the small ones with it, and they wait for a report |
| **The collector** | A leader allocates some 60 MB for one big move. Pauses that copy into untouched memory took 13 to 23 ms on average and up to 80, and 4 to 7 when the heap had been touched |

## Options

Cells are the ms added to p99, in three runs on one cluster. The first run is always the coldest.

| | Added | Packets dropped |
| --- | --- | --- |
| As it was, with a drill's flags | 48, 34, 32 | |
| `-XX:+AlwaysPreTouch`. **Dropped:** every heap would be resident | 22, 8, 20 | |
| No transparent huge pages | 23, 21, 35 | 3,474 |
| On round trips under 3 ms, at most 144 KiB in flight, and a report for each third of that. **Dropped:** it does nothing for long links | 37, 16, 12 | 0 |
| **[Eight sockets for each port](carrier.md)**, which helps every link | 53, 24, 20 | 316 |
| The launcher's G1 flags, one socket | 113, 46, 42 | 9,974 |
| The launcher's G1 flags, eight sockets | 62, 54, 48 | 0 |
| The same with `-Xms192m`, so that the heap need not shrink and grow | 59, 54, 39 | |

**With a drill's flags the bound is just met at the median. With the launcher's it is missed.** There every copy of a big state is a humongous allocation, and a marking cycle begins
every second or two. Its pauses are mostly under 15 ms, yet the slow moves are slow in every phase, so we suspect that marking and page faults take cores that this machine lacks. That is not shown.
The cure would be to keep a big state in chunks from socket to store: a receiving leader makes about eight whole copies, by reading the code, and removing one or two would not be measurable.

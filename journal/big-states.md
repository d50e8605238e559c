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

## Keeping it in slices

An allocation profile counted fifteen whole copies at a receiving leader, not eight. And the benchmark was kind: its big jobs seldom paid between moves, so the sender had no new state to log. `changed-big-states` now covers that,
and the benchmark starts every process with the launcher.

Watchdogs on each thread, and a trace of each small move, then showed when the slowest fiftieth ran. Two thirds of them met the turn that takes the last piece, in which every replica joined, parsed, hashed and stored the state, and the leader read it back for the Start.

Cells are the ms added to p99 on the 8-core machine, whose own p99 wandered between 13 and 80. So the copies are exact, and the times are not.

| Step | Whole copies removed | Unchanged states | Changed states |
| --- | --- | --- | --- |
| As it was | | 59, 32, 28 | |
| Big messages and rows share their bytes, and a frame is encoded once | 5 | Not alone | |
| The batch of rows refers to a big value, and the Start finds it held back | 2 | Not alone | |
| The worker's stream shares bytes too, and the sender hashes on another thread | 1 at each end | -15, 46, 26 | 2, 50, 47 |
| **The log's pieces are slices of the state, hashed as they come** | 1 on each replica, and 1 at the leader | | 20, 30, 33 |
| 6e19ce98, which also has the carrier's encoding off the loop and [a larger least heap](fairness.md#with-the-launchers-flags) | | **6, 44, 16** | |
| The same on 20 cores of a busy 32 | | **18, 11, 34** | **55, 42, 0** |

With the trace on, slices alone took p99 from 77 to 52, and the last piece's share of the slowest moves from 38 in 60 to 8 in 59.

**The bound is met at the median for a state that the sender has stored already, and missed for one that has changed.** Most slow moves now overlap the 83 ms in which the state crosses. They are slow in every stage, and the longest stalls
are syncs of the log. We suspect the sender's three replicas, which write the new state to one disk just then. That is not shown.

| Tried and dropped | Result |
| --- | --- |
| Huge pages, with the launcher's other flags | p99 of 69 to 110, against 32 with no big state |
| Regions of 16 MiB, so that no copy is humongous | 49 and 52, against 50 and 53 |
| The same with a heap of 256 MiB, before slices | 56 and 49, against 91 and 67. It costs the memory |
| One piece in flight, not three | The big move spent 169 ms in the log, and p99 stayed at 79. That was on the other machine, with no run beside it |

Sharing has a trap. A certificate parsed from a shared message keeps all 4 MiB alive, and a roster remembers the certificates that it has checked. It now remembers copies, as a worker does of a job's salt. Only messages over 1 MiB share.

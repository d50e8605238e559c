# Growth

**Problem.** A zone keeps every record for ever, and a job's chain grows with each hop. Neither may slow a move,
a restart or an admission, or take memory. The design says that they cannot: history is on disk, and an
admission checks one record. This page is the check of that claim, and [whole-chain.md](whole-chain.md) has long chains.

All runs were on a shared 32-core machine. Memory, disk and CPU time hold up under that. Wall times are upper bounds.

## Ten million moves

`GrowthBenchmark` drains 50,000 paying jobs to and fro between two zones, so each zone takes part in every move.
One zone has the launcher's JVM flags, and the other a local cluster's. Memory is read straight after a drain, from
processes that were never restarted. It took 23 minutes and 19 GB on 10 cores.

```sh
mvn -q -pl cli -am -Dquick test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
./custody --version
java -Dcustody.root=. -cp "cli/target/test-classes:cli/target/lib/*:$(cat cli/target/classpath)" \
  custody.cli.e2e.GrowthBenchmark 100000 1000000 3000000 6000000 10000000
```

| Moves | Load average | Leader, follower (MiB) | Local flags (MiB) | Restart (s) | Its CPU (s) | Handoff p50, p99 (ms) | CPU a move (ms) | Disk (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 35 | 461, 424 | 498 to 518 | 2.0 to 2.2 | 7.4 to 8.1 | 16.8, 50.2 | 1.03 | 85 |
| 1 million | 33 | 523, 380 | 675 to 690 | 2.4 to 2.6 | 8.8 to 8.9 | 11.1, 32.7 | 0.69 | 285 |
| 3 million | 115 | 501, 463 | 683 to 709 | 2.3 to 2.4 | 6.6 to 6.9 | 11.7, 40.6 | 0.69 | 796 |
| 6 million | 125 | 521, 417 | 696 to 713 | 3.1 to 3.4 | 9.1 to 10.1 | 13.3, 50.9 | 0.72 | 1,476 |
| 10 million | 135 | 489, 444 | 697 to 725 | 3.0 to 3.6 | 7.8 to 8.9 | 14.2, 31.6 | 0.80 | 2,301 |

- A restart runs from SIGKILL until the replica may vote and has caught up. Its wall time rose by half while the
  machine's load rose fourfold. Its CPU time shows no trend.
- Handoff is 2,000 single moves at 200 a second, with no link delay. The first row's code was still cold.
- CPU for a move rose 15% from the first million to the last four. Deeper compactions and the load are both
  likely causes, and this run cannot tell them apart.
- Disk grows by 224 B a move on each zone replica, and 152 B on each of the sink's, payments included. That is
  the best case, since a drain's records share certificates and compress well.
- The sink's replicas crept from 320 to 430 MiB. They had a fixed heap of 378 MiB, which was still being touched
  for the first time.

## The heap was the problem

We expected any growth to come from RocksDB's indexes. It came from the launcher's flags, which no drill had used:
with the serial collector and `-Xmx1g`, a replica reached 1,350 MiB after a million moves, against a floor of 1 GiB.
Only about 70 MiB of its heap was live. A move's objects outlive a young collection, and that collector leaves
them until the heap is full.

| Flags, all with `-Xmx1g` | Moves | Resident (MiB) | Longest pause (ms) |
| --- | --- | --- | --- |
| Serial | 3 million | 1,316 to 1,359 | 491 |
| Serial, starting at 160 MiB with 32 young | 300,000 | 847 to 1,050, and rising | 154 |
| G1, starting at 64 MiB | 300,000 | 469 to 542 | 100 |
| G1, 48 MiB young, shrinking sooner, tenuring at once | 300,000 | 383 to 447 | 96 |
| The same with default tenuring, two malloc arenas and shallow inlining | 300,000 | 347 to 438 | 83 |
| **The same with default inlining** | 10 million | 380 to 523 | 102 |

All but the first also trim the native heap. The second row was our first guess, and it failed: the JVM grew the
old generation to 800 MiB without one full collection. The fourth row's replicas took 14 to 20% more CPU than
the second's, which is the price. The change is 7c81073. Local clusters keep their own flags: their heaps are sized for the scenario and never shrink.

**The target of 350 MiB is missed once jobs move.** A replica that has only been given its 50,000 jobs takes 275 to
350 MiB. An empty one already takes 180 MiB. Under drains, the JVM's own account of one leader was 230 MiB of heap, 50 of
G1's tables, 59 of shared classes and 22 of compiled code. RocksDB may add 32 of cache and 48 of write buffers.
Getting under 350 would take a heap little larger than what is live, and so near-constant collection.

Big states cost far more than their size. Draining 40 states of 4 MiB took the receivers' leaders from about 350 MiB
to 1,030 and 1,110. It is garbage, not state. The collector's log of a repeat (1,094 MiB at the sender's leader, 817 at
the receiver's) showed at most 105 MiB after any collection, in a heap of 996. Each copy of a state is bigger than half
a G1 region, so it bypasses the young generation and its limit. Such an allocation can start a marking cycle, but
not while the last cycle's mixed collections are pending, and those wait for the young generation to fill. Meanwhile
the heap grows: one log goes from 65 to 575 MiB between two collections. That is our reading of the log, and the cure fits it.

| Flags added | Leaders' peak, 40 states of 4 MiB | Replicas after draining 50,000 of 256 B |
| --- | --- | --- |
| None | 1,094 and 817 MiB | 263 to 298 MiB |
| Marking from 20% full, not adaptive | 999 and 592 | Not run |
| Regions of 16 MiB, so that no state is over half of one | 611 and 590 | 303 to 360 |

Large regions are the cure, but every zone would pay for them, and the garbage is bounded by the heap's limit. So they are
in `docs/deploying.md` and not the default. Fewer copies of each state would help both cases, and was not tried.

## Two million jobs

On 8 zones with no workers, 8 cores and `CUSTODY_JAVA_OPTS=-Xmx900m` for the cluster, at a load of 65 to 100. The
times include start-up.

| Command | Rows | Seconds |
| --- | --- | --- |
| `job import` | 2,000,000 | 179 |
| `job list --csv` | 2,000,000 | 58 |
| `job list --csv --zone z01` | 250,000 | 12 |
| `job list --csv --label desk=d7` | 2,000 | 17 |
| `job show` | 1 | 1.8 to 2.0 |

Finding by label is the worst for what it returns: labels have no index, so it reads every job.

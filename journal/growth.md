# Growth

**Problem.** A zone keeps every record for ever, and a job's chain grows with each hop. Neither may slow a move,
a restart or an admission, or take memory. The design says that they cannot: history is on disk, and an
admission checks one record. This page is the check of that claim, and [whole-chain.md](whole-chain.md) has long chains.

All runs were on a shared 32-core machine. Memory, disk and CPU time hold up under that. Wall times are upper bounds.

## Ten million moves

`GrowthBenchmark` drains 50,000 paying jobs to and fro between two zones, so each zone takes part in every move.
One zone has the launcher's JVM flags, and the other a local cluster's. Memory is read straight after every drain, from
processes that were never restarted. The table gives the median since the row before, and the peak since the start. At
938e9e2 it took 24 minutes and 19 GB on 7 cores, at a load average of 100 to 180.

```sh
mvn -q -pl cli -am -Dquick test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
./custody --version
java -Dcustody.root=. -cp "cli/target/test-classes:cli/target/lib/*:$(cat cli/target/classpath)" \
  custody.cli.e2e.GrowthBenchmark 100000 1000000 3000000 6000000 10000000
```

| Moves | Leader: median, peak (MiB) | Follower | Restart (s) | Its CPU (s) | Handoff p50, p99 (ms) | CPU a move (ms) | Disk (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 377, 453 | 321, 371 | 3.9 to 4.0 | 14.4 to 14.9 | 126, 310 | 1.87 | 108 |
| 1 million | 436, 498 | 342, 405 | 3.6 to 4.0 | 13.1 to 14.5 | 83, 137 | 0.86 | 300 |
| 3 million | 452, 520 | 382, 445 | 3.4 to 3.5 | 12.0 to 12.6 | 59, 103 | 0.85 | 839 |
| 6 million | 458, 522 | 379, 445 | 3.8 to 4.0 | 14.7 to 15.1 | 59, 115 | 0.84 | 1,479 |
| 10 million | 476, 538 | 404, 452 | 2.3 to 2.4 | 9.0 to 9.4 | 11, 52 | 0.57 | 2,361 |

- **Memory is nearly flat, but does not match the first row.** The leader's median rose by 99 MiB, 59 of them in the first
  million. Its heap did not grow: over each 200 s, its mean size was 205 to 215 MiB, of which 142 to 152 were in use after a
  collection. So the rest is native. We take it to be compiled code and RocksDB's cache and buffers filling, but have
  not shown that it stops.
- A restart runs from SIGKILL until the replica may vote and has caught up. Handoff is 2,000 single moves at 200 a second,
  with no link delay. Both followed the machine's load, which fell near the end, and the first row's code was still cold.
  A calmer run at 7153f23 restarted in 2.5, 1.5 and 1.3 s at 100,000, 1 million and 10 million moves.
- Disk grows by about 230 B a move on each zone replica, and 160 B on each of the sink's, payments included. That is
  the best case, since a drain's records share certificates and compress well.

## Thirty million

That run left open whether memory stops rising. The same benchmark at d27f02e, on 14 cores, in 20 minutes:

| Moves | Leader: median, peak (MiB) | Follower | Restart (s) | Handoff p50, p99 (ms) | Disk (MB) |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 422, 454 | 345, 380 | 1.7 to 1.8 | 17, 45 | 118 |
| 1 million | 439, 489 | 376, 417 | 1.6 to 1.8 | 11, 17 | 355 |
| 10 million | 490, 553 | 415, 477 | 1.4 to 1.5 | 5, 16 | 2,258 |
| 20 million | 521, 594 | 411, 477 | 1.1 to 1.3 | 7, 22 | 4,605 |
| 30 million | 522, 594 | 415, 477 | 1.4 to 1.5 | 6, 22 | 7,004 |

It stops, 100 MiB above the first row: for a follower by 10 million moves, and for the leader by 20. The other zone, with a local
cluster's flags, peaked at 937 MiB in the first 10 million.

## Choosing the collector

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
the second's, which is the price. The change is 7c81073.

## G1 grew the heap for nothing

By 7153f23 the same flags gave a leader 460, 625 and 810 MiB at 100,000, 1 million and 10 million moves. We suspected
big arrays, and were wrong. The collector's log showed the heap growing in steps, at ordinary young collections.

G1 grows the heap when pauses take too large a share of the time. The share allowed is 1 / (1 + `GCTimeRatio`), scaled
down while the heap is under half of its limit (`G1HeapSizingPolicy::scale_with_heap`): for us, 8% at 200 MiB. A draining
leader pauses for 13% of the time. Growth is meant to buy a bigger young generation, but ours is capped, so the pauses
went on and so did the growth. The room then filled with garbage before marking began. So memory followed how hard the
leader worked, and not its history.

Each row is 400,000 to 500,000 moves after warming up, with memory read ten times a second. The two zones of a run can
have different flags, so that both feel the same load. Only CPU figures from one run compare.

| Run | Flags | Leader: median, peak (MiB) | Followers' median | CPU a move (µs): leader, followers |
| --- | --- | --- | --- | --- |
| 1 | As they were | 641, 727 | 431, 450 | 83, 52 |
| 1 | The same, with `DrainedJobs`, as are all rows below but the first of run 4 | 608, 680 | 433, 443 | 84, 51 |
| 2 | `GCTimeRatio=1` | 434, 498 | 341, 351 | 89, 59 |
| 2 | No growth for pauses | 392, 428 | 328, 333 | 101, 63 |
| 3 | `GCTimeRatio=3`, limit of 704 MiB | 472, 530 | 342, 357 | 75, 53 |
| 3 | No growth for pauses, young fixed at 48 MiB, up to 50% free | 475, 504 | 379, 382 | 73, 45 |
| 4 | As they were | 668, 756 | 360, 427 | 82, 54 |
| 4 | `GCTimeRatio=1`, tenuring after one collection, up to 40% free | 416, 460 | 342, 343 | 98, 61 |
| 5 | **No growth for pauses, young fixed, up to 30% free** | 413, 460 | 339, 344 | 79, 51 |
| 5 | The same, up to 42% free | 425, 458 | 354, 376 | 76, 48 |
| 6, on 3 cores | Growth for pauses, as it was | 802, 1,002 | 456, 551 | 101, 53 |
| 6, on 3 cores | **The choice** | 409, 479 | 320, 321 | 116, 61 |

- A tight heap squeezes the young generation, and so collects more often. Fixing its size won most of that back.
- **The price is CPU**, for marking more often: 15% on each replica in run 6. The share of time paused barely moved, from 12.5
  to 13.2%. The speed comparisons run on local clusters' flags, so they do not show this price.
- A drain's feed kept each finished move as objects, about 25 MB for half a minute of drains. `DrainedJobs` keeps them encoded.
- The launcher now trims the native heap every second, not every five. That seemed to save about 15 MiB, which is within the noise.
- Mapping the class cache without relocating it saved 1 MiB of its 59, so that was dropped.

**The target of 350 MiB is missed under drains.** About 230 MiB of a leader is outside the heap: 60 of the class cache, 35 of
libraries, 18 of compiled code, and 80 to 100 from `malloc`, mostly RocksDB's. That leaves 120 for a heap in which 100 are live
and 48 are young. Smaller batches and caches would get nearer, and are what [the highest rate](rows-as-bytes.md) rests on.

## Big states

Draining 40 states of 4 MiB took a leader past 1 GiB, with about 60 MiB live. Each copy of a state is bigger than half
a G1 region, so it bypasses the young generation and its limit. Such an allocation can start a marking cycle, but
not while the last cycle's mixed collections are pending, and those wait for the young generation to fill. Meanwhile
the heap grows.

A flight recording of one leader showed over 5 GiB of big arrays for 160 MiB of states, created and drained out and back. The
most came from encoding frames for followers (912 MiB), parsing rows (480) and writing the log (440). No one copy
could have been the cure. But making some copies in small pieces both removes big arrays and fills the young generation,
so that collections come in step with the garbage. Frames and log records now use `Chunks`, and reading the log makes one copy fewer.

| Version | The two leaders' peaks (MiB) |
| --- | --- |
| As it was | 1,094 and 817; 1,003 and 569; 1,244 and 574; while recorded, 1,190 |
| No growth for pauses, while recorded | 1,211 |
| Marking from 20% full, not adaptive | 999 and 592 |
| Regions of 16 MiB, which add up to 60 MiB where states are small | 611 and 590 |
| Chunks, with `GCTimeRatio` 2 and 1 | 612 and 507 |
| **Chunks, and today's flags** | 692 and 712; 675 and 599 |

We could not tell whether such drains got slower. On 3 busy cores they took 7 to 10 s before, and 10 to 13 s and once 25 to 46 s
after, but the sink, which never sees a state, slowed by about as much each time. On 7 cores, chunks alone gave 3.8 and 4.8 s against 4.4
and 6.0. `MemoryIT` checks the floor. The garbage is still bounded only by the heap's limit, since other copies remain.

## Local clusters

They use the serial or parallel collector, which costs less CPU but fills its heap before it collects the old generation.
So a replica's memory climbs to the heap's limit plus 260 to 400 MiB, and is not flat.

| Case | Largest replica (MiB) | Change | After |
| --- | --- | --- | --- |
| 3 zones of 50,000 jobs, overloaded. The plan counts all 150,000, so the heap was about 830 MiB | 1,094 | At most 704 MiB, for plans of up to 200,000 jobs a zone | 968 |
| The ten million moves above, with a heap of 640 MiB | 1,053 | Trimming the native heap | 960 |
| `exodus` on 4 zones, whose sender holds a million jobs | 1,312 | A young generation of 128 MiB, not 512. **Dropped** | 2,209 |

- The second row's "after" is another replica of that run, which `jcmd` trimmed every 10 s from 3 million moves on. The run
  was not repeated with the flag. A heap of 704 MiB may still pass 1 GiB after millions of moves. Two malloc arenas
  would probably prevent that, but we did not measure what they cost at the highest rate.
- A smaller heap brings the first full collection sooner, though only in a replica that is already near 1 GiB.
- The 40-zone `exodus` that peaked at 1,259 MiB is the third row's case: twenty times the floor's jobs, in a heap of 5 GiB. With a
  smaller young generation, the garbage of creating them was promoted, and never collected. It stays over 1 GiB.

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

# The collector and its flags

**Problem.** Drills ran with the Parallel collector in a fixed heap, and deployments with G1 in a tight one. So drills showed pauses of over 100 ms that no deployment has, and hid a leader that marked its heap without end.

## Five sets of flags

The scenario was `evacuation --jobs 110000 --seconds 22 --seed 6301`, with 30,000 other moves a minute, on 32 cores of an AMD EPYC. Each row is one run, and the promises held in all.
The code had [purge slots](purge-slots.md) and [unstored Seals](unstored-seals.md). Stops and other moves are p99, in ms over their floors, and stops are the worst size up to 256 KiB. CPU is of all processes during the drain, and over half of it is the other moves'.

| Flags | Share, % | Stops | Other moves | The sender's pauses: count, sum, longest, ms | Collectors; all CPU, ns a byte | The sender's peak memory, MiB | Disk, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The drill's old ones | 72 | 263 | 201 | 48; 477; 127 | 4.4; 166 | 1,080 | 609 |
| The launcher's old ones | 54 | 236 | 158 | 323; 3,204; 74 | 22.1; 239 | 635 | 1,007 |
| G1 that grows its heap when it pauses often, with huge pages | 72 | 159 | 99 | 31; 263; 20 | 6.4; 173 | **3,652** | 177 |
| The same without `LoopOptsCount=5` | 69 | 228 | 146 | 31; 284; 18 | 8.6; 180 | 2,840 | 705 |
| That, and the sink's deeper inlining | 74 | 239 | 181 | 28; 259; 16 | 8.5; 174 | 3,530 | 471 |
| ZGC in 1 GiB | 76 | 196 | 110 | None | 7.1; 186 | 1,479 | 599 |

The launcher's row ran first, and the host withheld some CPU then. A later series also began with runs of 56 and 52%, so trust that row's pauses, and not its share. The three rows with a growing heap show how far single runs differ.

- **ZGC was fastest, and lost.** It fills whatever heap it may have, so receivers took 1,349 MiB, where the floor is 512. On JDK 25 it also cannot load the start-up cache.
- **A heap that grows for frequent pauses lost too.** G1 has no soft limit, and no heap makes a drain's pauses rare, so it grows for as long as the drain lasts.
- **Deeper inlining** took a tenth off the sender's UDP thread, but raised compiling during the drain from 18 to 28 ns a byte. It is left out.

## A roomier heap

The old flags' fault was G1's threshold for marking. G1 computes that as if the heap could not grow, so in a tight heap it was always below the live data. Each log entry of 768 KiB was also a humongous object, and started the next cycle.
So 1ddf3e3e fixed the threshold at 68%, had regions of 2 MiB, and started the heap at 256 MiB. Mixed collections took four steps in place of two, the goal for a pause was 20 ms, and the heap had huge pages where the kernel offers them.

These are single drains of 50,000 jobs of the mix to one zone, on six busy cores with the quick compiler. The changes were not measured apart.

| The sending leader | Pauses: count, sum, longest, ms | Cycles of marking | Marking since its start, CPU s | Peak memory, MiB | The other replicas' |
| --- | --- | --- | --- | --- | --- |
| Old flags | 126; 1,088; 40 | 25 | 4.2 | 488 | 325 to 386 |
| New, with a young generation of up to 128 MiB | 31; 257; 18 | 0 | 0.7 | 617 | 435 to 494 |

The price is memory, so that commit gave the young generation at most 96 MiB. [On 32 cores](unstored-seals.md#measurements), the sender then paused about 100 times for 790 ms in all, and for 20 ms at most.
It peaked at 788 MiB, and receivers at 586, where the old flags gave 635 and 461.

## Back to the tight heap

**The roomier heap broke the floor** of 512 MiB for a replica with 50,000 jobs. We measured it [as before](job-table.md#memory): `GrowthBenchmark 500000`, on six busy cores. A copy of it gave each zone a launcher of its own, to try two sets of flags at once. Each figure is one run, in MiB resident.

| Flags of a zone's replica | Leader: median, peak | Followers' highest |
| --- | --- | --- |
| 9e40831e, its code and flags | 432, 480 | 424 |
| Its flags, with the code of a9d6a0a1, as in all rows below | 399, 426 | 409 |
| The roomier heap of 1ddf3e3e | 577, **663** | **569** |
| With the old sizes: 160 MiB at first, 64 young, 35% free at most | 518, **602** | **520** |
| That, without huge pages | 472, **531** | 476 |
| That, with two mixed steps | 487, **571** | 468 |
| The same with 48 MiB young | 475, **535** | 475 |
| 64 MiB young and two steps, marking from 50% | 412, 464 | 417 |
| The same with G1's own threshold (two runs) | 404, 445; 421, 465 | 428; 409 |
| That, in regions of 1 MiB | 423, 458 | 413 |

The first, third and fourth rows ran one cluster at a time, and the others two. **Busy cores flatter the figures.** These ran one cluster at a time, as the machine grew calm:

| Flags of a zone's replica | Leader: median, peak | Followers' highest |
| --- | --- | --- |
| 9e40831e, its code and flags, but on a machine that was busy again | 433, 480 | 430 |
| The old flags, but with regions of 2 MiB and a goal of 20 ms | 485, **535**; 515, **554**; 490, **545** | 435; 451; 463 |
| The old flags | 460, **515**; 476, **525**; 455, 506 | 439; 451; 462 |

So a zone's replica got its old heap flags again, and the sink and workers keep their new ones. **Even so, a leader's peak passed the floor in two runs of three,** by up to 13 MiB. Its median and the followers stayed under it.
The sink's leader, with a local cluster's flags, peaked at 567 to 656 in five of these runs, and at 612 with 9e40831e.

A draining leader then marked without end again. Drains that were timed from 1ddf3e3e to a9d6a0a1 had the roomier heap, and a drill's replicas still have huge pages.

**`LoopOptsCount=5` is gone.** Eight parity shards for 256 KiB took 2.2 to 2.5 ns a byte with it, and 1.0 without, in three alternating runs. [An earlier guess](filling-the-link.md#the-udp-thread) had cleared it. The drills above were too noisy to show that, or any cost in warming up.

**Drills now use the launcher's flags** if each site has three cores or more, and a test compares the two lists. On a crowded machine, as with 40 zones, they keep the Serial collector, since [G1 lost there](move-cost.md#full-size).

## The cold drain, and a leader's death

9e40831e and 1b917289 ran in turn on 32 quiet cores, each with its own drill, and every run kept its promises. 1b917289 has the roomier heap, canaries and [gathering](short-of-cpu.md).

| Measure | 9e40831e | 1b917289 |
| --- | --- | --- |
| A cold drain of 155,000 small jobs, s | 2.61, 2.77, and 5.58 when the host starved it | **3.42, 3.73** |
| Its CPU for a move, ms | 0.36 to 0.37 | 0.44 to 0.50 |
| Pause as a zone's leader dies at peak, of 12 kills: median, longest, ms | 345, 453 | 363, 433 |
| p99 handoff in those runs, ms | 488, 426, and **593** when starved | **511**, 453, 472 |

The cold drain was a third slower, because of [the collector and the canary](cost-of-a-job.md#why-it-had-become-slower).

## A heap that follows the jobs

**Problem.** One set of flags served every size of zone. The floor for 50,000 jobs needs a tight heap, so a zone of a million also had a young generation of 64 MiB, and marked for as long as it drained.

G1 has no target size. It resizes only after marking, to keep a set share of the heap free, and it counts garbage as in use. So a large share makes any busy heap grow without end. But a process may change that share while it runs, through a supported call.
`HeapSize` does so four times a second. Its target is 96 MiB, twice the jobs' bytes, and up to 256 MiB for a drain's garbage. That is about 200 MiB for 50,000 jobs, 400 for 150,000 and 1,200 for a million. The young generation takes 15 to 40% of the heap.

These are single cold drains of 150,000 small jobs on 32 cores, with [a canary that does not linger](cost-of-a-job.md#each-change). The new flags had regions of 2 MiB here.

| Flags | Drain, s | The sending leader's pauses: count, ms | Its marking, CPU s | Its peak, MiB | A receiving leader's pauses |
| --- | --- | --- | --- | --- | --- |
| Old | 3.60 | 61; 662 | 1.8 | 623 | 26; 272 |
| **New,** twice | 3.37; 3.32 | 32; 406, and 29; 413 | 1.0; 0.7 | 647; 678 | 24; 350, and 28; 333 |
| New, with a larger survivor space | 3.37 | 26; 348 | 0.8 | 663 | 24; 304 |

A receiver gains nothing, since its heap is small until its jobs have come. **A million jobs, and the mix of sizes, were not measured.**

### What ships

`GrowthBenchmark 500000` ran four at a time, each on eight cores of one machine. The host withheld some CPU from the first four. Each row is one run, in MiB.

| Flags | Leader: median, peak | Its largest heap | Cycles of marking; those that a humongous array began |
| --- | --- | --- | --- |
| Old | 474, **514** | 237 | 41; 18 |
| New, in regions of 2 MiB | 479, **539** | 256 | 31; 2 |
| That, with compact object headers | 470, **534** | 250 | 32; 3 |
| That, with a larger survivor space | 467, **538** | 240 | 36; 0 |
| That, marking from 50% | 478, **541** | 260 | 38; 2 |
| That, in one mixed step | 491, **544** | 258 | 30; 1 |
| That, with a reserve of 25% and a young generation from 10% | 471, **526** | 238 | 38; 0 |
| New, in regions of 1 MiB, **which ship** | 470, **521** | 246 | 42; 19 |

**The floor of 512 MiB is still missed.** Regions of 2 MiB end the humongous arrays, which are log entries, but cost about 18 MiB. So they are left out, and a cold drain was not timed with the flags exactly as they ship.

**Wrong guess.** We first gave the young generation at least 25% of the heap, with a reserve of 5%. A leader on 32 cores then peaked at 663 MiB. A young generation that may not shrink grows the heap, which grows the young generation.

No flag will close the gap, since under half of a leader is heap. The rest, at rest on four cores, was the start-up cache (87 MiB, for 13,600 classes of every kind of process), `malloc` (61), libraries (36) and compiled code (about 30).
Of a live heap of 100 MiB, the jobs were 21, and the buffers of unwritten rows can be 25. **Try next a start-up cache for zones' replicas alone.**

### The last trials

These are of 2915be41, which promotes after two collections. Four runs of `GrowthBenchmark 500000` shared one quiet machine, each on eight cores.

| Flags | Leader: median, peak, MiB | Followers' peaks | CPU a move, µs |
| --- | --- | --- | --- |
| **Those that ship** | 471, **530** | 463, 466 | 616 |
| `HeapSize` starts from 64 MiB, not 96 | 443, **513** | 446, 445 | 648 |
| That, marking from 45% | 469, **523** | 449, 439 | 632 |
| That start, a reserve of 25%, and a young generation of 10 to 30% | 460, 510 | 450, 440 | 667 |

The lower target saves followers about 20 MiB, and costs 3 to 8% more CPU. **None is kept.** Runs of one build differ by 20 MiB, so a single 510 does not meet the floor, and a late change would have outdated every drain that we had timed.

A leader's log of collections shows why the target matters little. Its live data is about 85 MiB, but a drain adds up to 75 of old garbage before marking has ended, and G1 then grows the heap past any target.

**A start-up cache for zones alone would not close the gap either.** By a count of the cache's classes, those of the sink, workers and commands are about a tenth, or 9 MiB. 69 of its 86 MiB are resident because the JVM moves it to a random address, which [we keep](start-up.md).
What is left is to promote less: [three tenths](off-the-loop.md#memory) of what a drain allocates outlives a young collection.

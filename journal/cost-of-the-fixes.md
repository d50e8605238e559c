# What the fixes cost in speed

Before is 331b0fd0, and after is 41bb1fa8. We used one virtual machine with 32 cores, alternating runs: three of each commit, before first, with no warm-up run. Each run played both drills, in new directories on the machine's disk.

```sh
./custody scenario evacuation --seconds 45 --seed 76001 | lab/benchmarks/figures DIR1/run -
./custody scenario drain-storm --seed 76002 --jobs 20000 --per-minute 30000 | lab/benchmarks/figures DIR2/run -
```

A list has every run, in order. None was left out.

| Drill | Measure | Before | After |
| --- | --- | --- | --- |
| `evacuation` | Drain time, s | 41.7, 37.6, 34.7 | 41.5, 36.2, 38.1 |
| | Share of the uplink, % | 65.8, 72.9, 79.1 | 66.1, 75.9, 72.1 |
| | p99 stop of the worst size, ms over | 1,105, 1,674, 211 | 1,725, 976, 1,813 |
| | p99 handoff, ms | 1,626, 1,863, 529 | 1,754, 1,313, 1,659 |
| | p99 over, ms | 1,349, 1,593, 249 | 1,484, 1,034, 1,402 |
| | Other moves' p99, ms over | 1,359, 1,603, 260 | 1,492, 1,065, 1,429 |
| | Latest payment, ms late | 2,150, 2,369, 541 | 2,597, 1,573, 2,627 |
| | CPU for a move, ms | 3.6, 3.0, 2.9 | 3.0, 2.8, 2.9 |
| | Bytes written for a byte of state | 5.0, 5.2, 5.2 | 5.4, 5.2, 5.3 |
| | Violations | 0, 0, 0 | 0, 0, 0 |
| `drain-storm` | Drain time, s (paced) | 42.8, 42.4, 42.9 | 42.5, 42.5, 42.4 |
| | Share of the uplink | Not reported | Not reported |
| | p99 stop of the worst size, ms over | 38, 35, 40 | 61, 33, 37 |
| | p99 handoff, ms | 383, 386, 385 | 393, 380, 387 |
| | p99 over, ms | 52, 54, 56 | 65, 50, 58 |
| | Other moves' p99, ms over | 52, 54, 56 | 65, 50, 58 |
| | Latest payment, ms late | 415, 391, 445 | 413, 463, 418 |
| | CPU for a move, ms | 9.8, 10.1, 10.0 | 11.2, 9.4, 10.3 |
| | Bytes written for a byte of state | 1,301, 1,318, 1,248 | 1,265, 1,299, 1,276 |
| | Violations | 0, 0, 0 | 0, 0, 0 |
| Both, with set-up and checks | Time that the cores waited for their host, s | 167, 180, 37 | 223, 18, 44 |
| | CPU that the host measured, s | 3,745, 3,449, 3,390 | 3,553, 3,358, 3,481 |
| | Wall time, s | 379, 371, 365 | 379, 371, 371 |

Every drain left no job behind. Each evacuation moved 200,000, and each storm 21,007.

- The two commits' ranges overlap in every row. Three runs of each neither show a cost nor rule out a small one.
- Some medians after are worse than every run before. In `evacuation`, those are the p99 stop (1,725 against at most 1,674), the latest payment (2,597 against 2,369) and the bytes written (5.3 against 5.2). In `drain-storm`, they are the p99 handoff (387 against 386), both p99s over (58 against 56) and the CPU for a move (10.3 against 10.1).
- Both commits miss the evacuation's floors in docs/performance.md. All six runs miss those for the stop (200 ms) and for other moves (150 ms). Five miss the one for the latest payment (1 s): all but the third run before. Two runs of each commit miss the share of the uplink (75%), and one of each the time (40 s).

We did not measure why the runs differ.

# The figures of 0.4.0

[The manual](../docs/performance.md) has each figure once. This file has the runs that were made for the release, and the comparisons with earlier releases.
Earlier runs are in [move-cost.md](move-cost.md), [measuring-evacuations.md](measuring-evacuations.md) and [a-million-jobs.md](a-million-jobs.md). [figures-of-0.3.md](figures-of-0.3.md) has what the manual said before.

Each set of runs had a new virtual machine with 32 AMD EPYC cores and no other work. Its host had other tenants. "Waited" is how long its cores waited for the host's, added over all 32.

## Three releases at full size

Each round ran 0.3.0 (7ea3871d), 0.3.1 (b6e5f822) and f26b1029 in that order, on one new seed. No run had a violation or a problem.

```sh
./custody scenario uneven --seed SEED | lab/benchmarks/figures /tmp/run - [--build ../custody-0.3.1]
```

| Seed | Build | Handoff p50 / p99 / most, ms | Over, p50 / p99 | CPU a move; the drill's part, ms | Peak GiB; with the drill | Largest replica, MiB | Latest payment, s | Moves refused | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 72401 | 0.3.0 | 592 / 24,831 / 36,153 | 441 / 24,689 | 62.5; 7.5 | 59.5; 78.1 | 451 | 41.4 | 1,304 | 484 in both |
| | 0.3.1 | 185 / 740 / 1,033 | 30 / 594 | 42.0; 3.3 | 55.9; 65.9 | 414 | 1.3 | 0 | |
| | **f26b1029** | 180 / 434 / 669 | 28 / 258 | 34.8; 2.7 | 58.2; 68.7 | 405 | 0.5 | 0 | 6 |
| 72402 | 0.3.0 | 8,424 / 77,201 / 96,309 | 8,250 / 77,016 | 84.7; 11.9 | 66.5; 91.3 | 503 | 242.8 | 883 | 4,256 in both |
| | 0.3.1 | 6,407 / 38,506 / 61,138 | 6,236 / 38,340 | 74.5; 9.3 | 60.3; 75.9 | 460 | 41.4 | 618 | |
| | **f26b1029** | 218 / 1,551 / 2,825 | 32 / 1,349 | 40.4; 3.4 | 59.3; 72.6 | 410 | 1.6 | 2 | 58 |
| 72403 | 0.3.0 | 245 / 22,826 / 40,476 | 45 / 22,632 | 56.6; 5.5 | 59.0; 73.3 | 476 | 73.7 | 51 | 2,478 in both |
| | 0.3.1 | 205 / 2,124 / 3,514 | 34 / 1,966 | 39.9; 3.2 | 55.9; 69.6 | 433 | 1.9 | 3 | |
| | **f26b1029** | 193 / 538 / 1,168 | 29 / 345 | 35.8; 2.9 | 58.1; 67.0 | 418 | 0.9 | 0 | 14 |

Each run asked for about 29,000 moves. A move was refused only if its job was still in an earlier move, or was already there.

**The floors for p99 and CPU are missed in every run.** The new build was the quickest and the cheapest in each round, but the table overstates its lead:

- The older builds waited far longer for the host. A build that fills all 32 cores probably causes some of that wait itself. We cannot tell how much.
- 0.3.0 collapsed in all three runs. Under its own drill it had [a p99 of 589 to 1,773 ms and took 35 to 37 ms a move](figures-of-0.3.md#one-machine), on other seeds. Here it had the new drill's JVM flags and proxies. We did not find which of those, or the host, is to blame. **So these runs do not show that 0.4.0 is cheaper than 0.3.0.**
- Two runs of 0.3.1 did not collapse. Against those, a move takes 17% and 10% less CPU.
- With the same flags, 0.3.1 takes no more memory than the new build. So the flags are what met that floor.

## Beside etcd

`lab/benchmarks/beside-etcd --without etcd-signed` ran on the same machine, at f26b1029. Both systems' checks passed in each run.

| Drain | Seed | Custody, s | Batched etcd, s | CPU a move, ms: Custody; etcd |
| --- | --- | --- | --- | --- |
| Cold | 72401 | 2.64 | 4.43 | 0.37; 0.29 |
| | 72402 | 2.54 | 4.18 | 0.36; 0.28 |
| | 72403 | 3.05 | 4.14 | 0.40; 0.28 |
| Warm | 72411 | 2.51 | 4.21 | 0.33; 0.24 |

Our time limit ended the second warm round before it had a result. The two sides do not get the same time to start: the drill waits for Custody's replicas to warm up, and the baseline begins as soon as its jobs exist.
Release 0.3.0 took 2.3 to 2.8 s on another machine, with no such wait. So this drain has not become faster.

On 6 cores of a second machine, one cold round ran at 18f13767 with seed 72424. Custody took 7.98 s and etcd 6.35, at 0.32 and 0.25 ms of CPU a move. **That is 0.8 times as fast, where the floor is 1.** An earlier run of 0.3.1 gave 0.55.

## Faults and instructions

These ran on the second machine, at 18f13767, with no older release beside them. No run had a violation or a problem.

| `bad-day` on 32 cores | Seed 72421 | Seed 72423 |
| --- | --- | --- |
| Longest stall, s. The floor is 10 | **21.5** | **23.7** |
| Handoff p50 / p99 / most, s | 9.7 / 47.9 / 67.0 | 6.6 / 28.3 / 47.9 |
| Moves done, of those asked for. The rest were refused, nearly all since the job was still moving | 41,933 of 49,847 | 43,965 of 50,184 |
| Longest pause after a leader's fault, s | 20.8 | 13.5 |
| Lateness p99 / most, s | 1.7 / 47.5 | 18.5 / 41.2 |
| The drain of 50,000 jobs, s | 97.7 | 72.1 |
| Payments, none doubled, lost or early | 9,857,000 | 9,164,000 |
| Peak GiB, with the drill | 74.3 | 73.6 |
| Set-up, s | 67 | 71 |
| Waited, s | 157 | 474 |

**Both stalls are twice the 10.5 s of [the one earlier run](move-cost.md#the-second-attempt).** The seeds, the machine and the code all differ. This machine may have been slower, since the first had set up `uneven` in 46 to 48 s. We have not ruled out the code. There was no time for a third run.

Five leaders were killed in `peak`, by [the manual's command](../docs/performance.md#when-a-leader-dies). From the shortest, the pauses were 32, 130, 320, 354 and 365 ms. All 30,001 moves were done, with a p99 of 465 ms, and the slowest took 839. The machine waited 7 s.

In `instructions --seconds 15 --seed 72426`, all 250,235 instructions were paid once and in order. They waited 277 ms at the median, 461 at p99 and 1,370 at most. Handoffs had a p99 of 371 ms. The machine waited 34 s.

## Evacuation at a fifth

These ran on a third machine, in the order of the rows. The new build is 88c25d7e. No run had a violation or a problem, and the proxies lost no packet. Times of stops and moves are p99, in ms over.

| Seed | Build | Drained in, s | Share, % | Stop at 256 B, 1, 2, 16, 64 and 256 KiB, 1 and 4 MiB | Latest payment, s | Other moves | Those refused | Bytes written, over the states' | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 72431 | 0.3.1 | 99.9 | 27.5 | 1,545; 1,298; 1,391; 3,789; 3,319; 3,188; 1,125; 1,828 | 9.89 | 5,133 | 1,066 | 28.6 | 354 |
| | **New** | 43.0 | 63.8 | 354; 434; 343; 370; 357; 366; 344; 501 | 0.69 | 354 | 0 | 8.9 | 62 |
| 72432 | 0.3.1 | 100.7 | 27.3 | 1,540; 1,407; 1,540; 2,036; 1,927; 1,893; 1,057; 1,364 | 4.14 | 1,752 | 318 | 28.4 | 22 |
| | **New** | 40.5 | 67.8 | 487; 494; 497; 481; 462; 467; 395; 541 | 1.11 | 474 | 0 | 9.1 | 3 |
| 72433 | 0.3.1 | 99.6 | 27.5 | 1,045; 1,106; 1,144; 2,364; 2,171; 2,089; 1,173; 1,201 | 5.90 | 2,317 | 547 | 28.4 | 13 |
| | **New** | 45.9 | 59.8 | 552; 509; 529; 527; 479; 510; 494; 714 | 1.05 | 482 | 0 | 8.8 | 87 in both |
| | **New, `cut-off`** | 46.4 | 59.1 | 552; 593; 573; 556; 563; 572; 600; 1,150 | 5.21 | 708 | 0 | 10.0 | |
| Floor | | | 70 | 300 | 1.5, or 10 for a cut-off | 150 | | | |

In `cut-off`, all 300,000 jobs had paid 5,188 ms after the instant.

**Every new run meets the floor for late payments, and misses those for the share, the stops and other moves.** In each pair the new build drained 2.2 to 2.5 times as fast, and did better on every measure that has a floor.

That ratio may flatter it. Release 0.3.1 has now taken about 100 s on two machines, and [71 to 72 s on two others](measuring-evacuations.md). On those, its other moves were only 352 and 421 ms over, which is no worse than the new build's here. We do not know what separates the two kinds of run.

## Not run

The manual [lists the floors that were not measured](../docs/performance.md#not-measured). Besides those, `bad-day`, the killed leaders and the drains beside etcd did not alternate with older releases. The evacuation did not run on 0.3.0.

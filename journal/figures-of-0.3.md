# The figures of 0.3.0 and 0.3.1

This was the manual's page on performance in 0.3.1. Its floors are those of that time. [release-figures.md](release-figures.md) has the runs for 0.4.0.

The figures are of 0.3.0 unless they say otherwise. The fixes of 0.3.1 cost a little. Beside 0.3.0, at the same time and on 12 cores each, `peak` had a p99 of 422 ms against 396, and took 20.7 ms of CPU a move against 19.8.
When three zones' leaders were killed in it, moves paused for 0.49 to 0.51 s against 0.37 to 0.44. For the sink's it was under 0.05 s in both. Each is one run.

Every figure is with fsync, signatures and mutual TLS on, and jobs paying. A list gives every run, and a lone figure is one run. Unless it links elsewhere, it is from a quiet
virtual machine with 32 AMD EPYC cores and 125 GiB. Such machines vary in speed by up to twofold. A missed floor is a bug.
[Drills](../docs/drills.md) describes the drill, and a scenario is run with:

```sh
./custody scenario NAME [OPTIONS] | ./custody drill -
```

## Against the goals

"Over" means above the round trip. The mix is 70% of states of 256 B to 2 KiB, 20% of 16 KiB, 8% of 64 KiB and 2% of 256 KiB.
Full size is 40 zones and 2 million jobs. A target is missed unless the row says otherwise.

| Measure | Floor | Target | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- | --- |
| p99 at 30,000 moves a minute on real links of 340 ms, with the mix | 500 ms | 25 ms over | 414 ms | 386 ms from cold, 55 over, on [separate machines](#on-separate-machines) |
| The same at 1% and 3% packet loss, singly or in bursts | 500 ms | 50 ms over | 1.4 to 110 s at 1% | 386 and 393 ms there. At 3% in bursts of 10, 411 in a short drill ([journal](overflows.md#measured)) |
| p90 of a lone state of 1 MiB there, at 1% loss | 600 ms | 450 ms | 1.1 to 1.9 s without loss | About 520 ms |
| p99 at full size on one machine, cold, with bursts and big states | 500 ms | 25 ms over | 1,228 and 1,539 ms | 589, 1,773 and 698 ms. **Floor missed,** in the bursts |
| CPU of all processes for a move there | 22 ms | 15 ms | 43 to 73 ms | 35 to 37 ms. **Floor missed** ([profile](full-size.md#what-stays-missed)) |
| Rate held at p99 under 500 ms, at full size | 300,000 a minute on 19 machines | The same on one | 200,000 to 300,000 on 19 | 400,000 on 19, in both runs, with mostly small states. With the mix, under 120,000 |
| Cold drain of 150,000, [against batched etcd](#one-machine) | 1.5 times as fast | 2.5 | 0.6 | 1.6, 1.5 and 1.4. **Floor just missed in two of three** ([profile](drain.md#what-is-left)) |
| Highest rate held, against batched etcd | 1.5 times | 2.5 | 1.0 to 1.5 | About 1.3. **Floor missed** |
| Uncapped drain of 150,000 over long links, 300 signatures a second, other moves keeping their p99 | 4 s | 2.5 s | 5.5 s; 393 to 402 ms | 4.2, 3.1 and 4.1 s. **Floor missed in two of three,** and other moves' p99 is **worse,** at 423 to 537 ms |
| First payment of a due job after its stop, above the one-way trips | 100 ms at p99 | 40 ms | About 190 ms at p50 | 41, 41, 135 and 147 ms at p99, with five zones on a busy machine ([journal](early-start.md)). Up to 1.9 s in a storm or a burst at full size. **Floor missed** |
| 50,000 sealed transfers running after a 60 s cut | 3 s | 1.5 s | 2.2 s | 2.95 and 3.14 s on 20 cores ([journal](overflows.md#measured)). **Floor missed in one** |
| The same at 1% loss | 10 s | 3 s | Not measured | 2.4 s there, which meets the target |
| Pause in moves at peak when a leader dies, at 1% loss | 1 s | 0.5 s | 0.9 s without loss | At most 0.53 s in eight kills ([journal](separate-machines.md#leaders-that-die-or-fall-ill)) |
| The same when all 40 die at once | 10 s | 3 s | The drill broke down | At most 3.8 s. In the hundred faults that followed, up to 5.1 s for one leader |
| Moves back under 500 ms once a leader turns slow or loses its links | 5 s | 2 s | Never | 1.3 to 3.0 s in eleven trials. **Floor missed once,** at 5.5 s (the same journal) |
| p99 at 1,000 and 5,000 hops, against a new job's | Within 10% | | Equal | 417 and 429 ms against 421, on 8 cores |
| Memory of a replica with 50,000 jobs, drains included | 512 MiB | 256 MiB | 342 to 594 MiB | 465 and 468 MiB with the launcher's flags ([journal](off-the-loop.md#memory)). With [a local cluster's](../docs/servers.md#sharing-a-machine), 918 |
| Disk for a move on each replica | 1 KiB | | 230 to 695 B | 370 to 530 B in drains |
| Payments doubled, lost, early or wrong; forks; done moves lost | 0 in a million moves under faults | 0 in ten million | Early and wrong ones existed | 0 in 1.97 million moves of `chaos` ([journal](simulator.md#the-last-rounds-before-030)) |

These are missed too:

- **Promise 4 fails in `bad-day` when cores are short.** That scenario kills every leader at full size on one machine and then does a hundred more harms during a drain. In 0.3.1 its longest stalls were 30.1, 9.7 and 12.1 s on 32 cores, the first while the machine ran at about half its speed. On 20, which the traffic alone fills, they were 56 and 46 s ([journal](bugs/K20.md#on-real-processes)).
- Ten minutes of `full-size` on one machine had one election, and a p99 of 526 ms. On 19 machines there was none, and 372.
- After a cut, new moves should be under 500 ms within 2 s. They take 2.0 to 2.8 s with small states, and up to 12 s with the mix.
- An audit of the federation adds 21 to 37 ms to other moves' p99, and about 100 on 8 cores ([journal](fairness.md#with-the-launchers-flags)). A changed state of 4 MiB each second adds up to 55 ([journal](big-states.md#keeping-it-in-slices)). The aim is 25.
- **200 zones on 15 machines, started at once, never became ready** ([journal](separate-machines.md#200-zones-did-not-start)). On 34 machines, 0.2.0 ran 200 zones and 20 million jobs at 30,000 moves a minute and 333,600 payments a second, with a p99 of 364 ms.

## One machine

Three rounds alternated 0.2.0 (4e60af7) and fe92c397 on one machine, whose host was sometimes short of CPU, most of all in the second. No run had a violation.
[lab/benchmarks/README.md](../lab/benchmarks/README.md) describes the baseline, which is etcd 3.5 with batches and no signatures, TLS, workers or payments. A local drill gives its processes [other JVM flags](../docs/servers.md#sharing-a-machine) than the launcher does.

| Scenario | Measure | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `cold-drain` | Seconds | 6.57, 6.79, 6.87 | 2.31, 2.76, 2.68 |
| | etcd's, just before; just after | | 3.64, 4.08, 3.76; 4.63, 4.34, 4.00 |
| | CPU a move, ms. etcd takes 0.24 to 0.28 | 1.02, 0.99, 1.01 | 0.36, 0.39, 0.38 |
| `drain-storm --per-minute 0` | Seconds | 5.58, 5.45, 5.50 | 4.16, 3.14, 4.14 |
| | Other moves' p99, ms | 401, 402, 393 | 537, 423, 473 |
| | First payment's p99 above the trips, ms | | 1,861, 846, 1,131 |
| `uneven`, seeds 7701 to 7703 | Handoff p50, ms | Not run | 191, 223, 193 |
| | p99 | | 589, 1,773, 698 |
| | p99.9 | | 795, 2,570, 970 |
| | First payment's p99 above the trips | | 528, 1,913, 645 |

With `beside-etcd --rates`, alternately, 38,000 single moves a second had a p99 of 374, 492 and 541 ms, and 43,700 was not held. Batched etcd at 28,788 had 1,077, 333 and 182 ms.

The drain's ratio takes the faster etcd of each round. A moved job no longer pays on arrival, which spares a drain 150,000 payments that 0.2.0 made. That gain was not measured by itself.

## On separate machines

These are `custody drill --cluster` at 02210bc4, on virtual machines with an MTU of 1,500 and the usual UDP buffer of 208 KiB. Round trips were 90, 235 and 340 ms between
zones, and 20 to 235 ms to the sink. No run had a violation. Times are in ms.

With three zones, each process had a machine of 4 cores and the launcher's flags. Each run began cold, and made 30,000 moves a minute of the mix for three minutes. Every move was done.

| Packet loss, TCP | Handoff p50 / p99 / p99.9 | Over, p50 / p99 | KB on the wire a move |
| --- | --- | --- | --- |
| None, CUBIC | 259 / 386 / 414 | 22 / 55 | 21.9 |
| 1%, CUBIC | 258 / 386 / 408 | 23 / 53 | 23.1 |
| 1%, BBR | 263 / 393 / 470 | 25 / 68 | 22.7 |
| 3%, CUBIC | 265 / 393 / 434 | Not recorded | 25.7 |
| 0.2.0: none, CUBIC | 269 / 414 / 904 | | |

Full size had 19 machines of 8 cores, with [flags for sharing](../docs/servers.md#sharing-a-machine), the state sizes of `full-size`, uneven zones and threefold bursts. Each run began cold, and went through these rates in turn.

| p99 at moves a minute | 30,000 | 120,000 | 200,000 | 300,000 | 400,000 |
| --- | --- | --- | --- | --- | --- |
| 99886213 | 367 | 380 | 407 | 464 | 488 |
| 02210bc4, on other machines | 364 | 374 | 382 | 399 | 428 |

[The journal](separate-machines.md#what-030-had-to-show) has narrow links, power cuts and a soak.

# The figures of each release

[The manual](../docs/performance.md) has each current figure once. This file has the raw runs for 0.5.0, and then the figures that those replaced.

## The runs for 0.5.0

One new virtual machine of 32 AMD EPYC cores ran all of these, in the order of the rounds. The build is 2915be41, with switches for JVM flags that were off unless a row says so. [The script](patches/release-runs.patch) has those too. No run had a violation or a problem.
0.4.1 is 2a10812d, and the first working version is 3835439. Each ran under its own drill, so with its own JVM flags. "Withheld" is the CPU that the host kept from the timed part, in seconds over all cores.

### The cold drain

Each drain began a second after the set-up. The seeds were 9101 to 9103, which for Custody change only the jobs' names.

| Round | System, in order | Time, s | CPU a move, ms | Largest replica, MiB | Disk a move on a replica, B | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | etcd | 4.54 | 0.28 | | | 0 |
| | First | 7.76 | 0.96 | 783 | 648 | 11.6 |
| | 0.4.1 | 2.84 | 0.42 | 756 | 813 | 0.9 |
| | **0.5.0** | 3.79 | 0.57 | 625 | 945 | 0.5 |
| | 0.5.0, with no huge pages at zones' replicas, as the launcher has it | 3.54 | 0.49 | 654 | 1,063 | 0 |
| | 0.5.0, with a heap of 768 MiB at the sender | 3.21 | 0.47 | 972 | 880 | 0 |
| 2 | etcd | 3.40 | 0.23 | | | 0 |
| | First | 5.88 | 0.74 | 781 | 717 | 0 |
| | **0.5.0** | 3.39 | 0.49 | 660 | 857 | 0.1 |
| | 0.4.1 | 2.60 | 0.38 | 752 | 854 | 0 |
| 3 | etcd | 3.42 | 0.23 | | | 0 |
| | First | 6.06 | 0.76 | 779 | 677 | 0 |
| | 0.4.1 | 2.80 | 0.40 | 735 | 774 | 0 |
| | **0.5.0** | 3.44 | 0.50 | 619 | 969 | 0.1 |

A drill of 0.4.1 or later waits a minute for every job's next payment before it checks them. To save time, the next drill began during that wait. So each such run but the first of its round shared the machine with one or two clusters that only paid. etcd and the first version always ran alone.
The disk is read just after the drain, with the log still on it. One run passed the floor of 1 KiB by that measure, and the long runs under [memory](#memory) took under half of it.

### Forty zones

| Seed | Build | Handoff p50 / p99 / most, ms | Over, p50 / p99 | CPU a move; the drill's part, ms | Peak GiB; with the drill | Latest payment, s | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9111 | 0.4.1 | 210 / 721 / 1,087 | 27 / 496 | 38.9; 2.9 | 75.7; 84.9 | 0.80 | 0.4 |
| 9111 | **0.5.0** | 229 / 693 / 1,253 | 42 / 458 | 37.1; 3.3 | 62.6; 87.9 | 0.62 | 33.6 |
| 9112 | **0.5.0** | 213 / 485 / 812 | 39 / 225 | 35.7; 2.9 | 63.1; 81.9 | 0.64 | 0.5 |

Every move was done. We had time for three runs, and not for the six that we planned.
**The drill itself now takes 19 to 25 GiB,** where 0.4.1's takes 9, and that alone misses the floor for memory. The peak covers the whole drill, with its final check. We did not find when or why it grows.

### Lossy links, dead leaders and a cut

These three ran at one time, with seed 9121. **That was a mistake:** their replicas did not finish warming up in the 45 s that a drill waits.

| Scenario | Moves done | Handoff p50 / p99 / most, ms | Also |
| --- | --- | --- | --- |
| `long-links` | All 12,642 | 282 / 521 / 794 | |
| `peak`, with five leaders killed | All 30,136 | 229 / 524 / 966 | Pauses of 445, 400, 188, 366 and 29 ms |
| `timeout-race` | 37,451 of 58,849 | | At most 9,988 unsettled, which all ran 1.3 s after the heal |

`long-links` then ran twice at f834071f on another machine, with warm replicas. The second run began while the first fetched its evidence. All moves were done, with no violation.

| Seed | Handoff p50 / p99 / most, ms | Over, p50 / p99 | Withheld |
| --- | --- | --- | --- |
| 9131 | 282 / **420** / 775 | 47 / 110 | 7.8 |
| 9132 | 280 / **417** / 775 | 42 / 97 | 0.2 |

**Both miss the floor of 400,** where [earlier builds](measuring-evacuations.md#moves-on-long-lossy-links) had medians of 252 and 255, and p99s of 379 and 380. We wrote the scenario anew from that description, and ran no earlier build beside it. So this may be a loss of about 30 ms, and its cause is not known.

**`timeout-race` no longer seals 50,000 transfers.** `Pace` now lets a burst of small moves pass its windows only up to a first window's worth, and the other moves wait with their jobs running. The scenario also puts off calling a zone silent, so their line probably fills and refuses the rest. That is from reading the code.

### Memory

`GrowthBenchmark 500000` ran [with four sets of flags](collectors.md#the-last-trials). With those that ship, a leader peaked at 530 MiB, and replicas had 186 to 229 MB on disk.

## Evacuation at 473059e2

`evacuation --seconds 45` ran on other machines of 32 cores. No run had a violation. 9e40831e has neither the TCP carrier nor states sent ahead, and its drill has its own JVM flags. It alternated with the first two runs. "Waited" is how long the cores waited for the host's.

| Seed | Build | Time, s | Share, % | Worst size's stop; other moves, p99, ms over | Latest payment, s | Written for a byte | Disk, GB/s | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 96301 | **473059e2** | 34.6 | 79.4 | 974; 1,079 | 1.57 | 5.1 | 1.7 | 12 |
| 96302 | | 35.8 | 76.6 | 1,256; 1,387 | 1.86 | 5.2 | 1.6 | 10 |
| 96311 | | 36.1 | 76.0 | 1,449; 1,341 | 2.13 | 5.3 | 1.6 | 17 |
| 96312 | | 37.3 | 73.6 | 2,551; 2,166 | 3.51 | 5.2 | 1.7 | 11 |
| 96301 | 9e40831e | 42.4 | 64.7 | 518; 297 | 0.72 | 8.0 | 0.64 | 59 |
| 96302 | | 43.9 | 62.5 | 586; 520 | 0.86 | 8.0 | 1.7 | 7 |
| 96303 | | 41.5 | 66.1 | 777; 490 | 0.83 | 7.9 | 1.5 | 9 |

The release is faster and writes less, **but its tails are worse.** In two traced runs they came from one slow spell of the shared disk. Outside it, stops had a p99 of at most 165 ms over, and other moves 142.

## Builds before 0.5.0

These were the manual's figures while 0.5.0 was being built. **Their floors are those of that time,** and bold marks a miss of those. Unless a figure names its build, it is from one up to d0b71365, which had the features of 0.5.0 but not the fixes of 0.4.1. Unless a section says otherwise, it ran on one virtual machine of 32 cores.

### Moves

#### At full size on one machine

Full size is 40 zones, 2 million jobs and 30,000 moves a minute with bursts. Round trips are up to 340 ms. The 163 processes use [the flags for sharing a machine](../docs/servers.md#sharing-a-machine).

The scenario `uneven` has no warm-up traffic, and 30% of its moves have states of 16 to 256 KiB. These are seeds 72401 to 72403, at f26b1029.

| Measure | Limit | Floor | Result |
| --- | --- | --- | --- |
| p99 handoff, ms | A round trip of 340 | 400 | **434, 1,551, 538** |
| p99, ms over | | 150 | **258, 1,349, 345** |
| p50, ms over | | | 28, 32, 29 |
| CPU of all processes for a move, ms | [About 8](move-cost.md#the-limit-and-what-is-left), without payments or the drill | 25 | **34.8, 40.4, 35.8** |
| Peak memory of all processes, GiB. About 10 of it is the drill's | | 80 | 69, 73, 67 |

Two of those runs also miss the 500 ms of [promise 5](../docs/promises.md).

One later run, of seed 7702 at 32d70220, had a p99 of 443 ms, a median of 47 ms over, and 38.5 ms of CPU for a move.

The scenario `bad-day` kills every leader at once, and then drains a zone amid a hundred more faults. These are seeds 72421 and 72423 at 18f13767, and then seed 6101 at 32d70220, which [does less when short of CPU](../docs/architecture.md#short-of-cpu).

| Measure | Floor | Result |
| --- | --- | --- |
| The longest that a move stayed stalled after its fault had healed, s. Promise 4 allows 30 | 10 | **21.5, 23.7;** 9.0 |
| p99 handoff, s | | 48, 28; 8 |
| The latest payment, s late | | 48, 41; 10 |

On 20 cores, seed 8817 had a p99 handoff of **74 s** at that commit.

At ec91689a, [on a slower and busier machine](starved-leaders.md#at-full-size), seed 6101 stalled for **35.4 s**, which breaks promise 4. Seed 8817 on 20 cores had a p99 of **169 s**.

#### At full size on 19 machines

Forty zones with 2 million jobs ran on machines of 8 cores, with no packet loss, standbys or off-site log. Each rate lasted 50 s. [The benchmarks' page](../lab/benchmarks/README.md#forty-zones) has the commands.
The build was d6766164 with the change in ac5e47ea. The limit is a round trip of 340 ms, and the floor is 500.

| Moves a minute | 30,000 | 120,000 | 200,000 | 300,000 | 400,000 |
| --- | --- | --- | --- | --- | --- |
| p99 handoff, ms | 383 | 400 | 387, 427 | 432, 454 | **607,** 477 |

In the run that missed, the host withheld over a third of the busiest machine's CPU.

#### When a leader dies

This drill has five zones, 100,000 jobs and 30,000 moves a minute. It kills five leaders in turn, the sink's among them.

```sh
{
  ./custody scenario peak --seconds 40 --seed 72422
  jq -nc '["z01", "z02", "z03", "z05", "sink"] | to_entries[]
    | {at_ms: (25000 + 7000 * .key), op: "kill", zone: .value, who: "leader", for_ms: 2000}'
} | jq -cs 'sort_by(.at_ms)[]' | lab/benchmarks/figures /tmp/kills -
```

In one run at 18f13767, a site's moves paused for 32 to 365 ms. The floor is 600.

#### On long links that lose packets

Three zones traded 30,000 jobs a minute for 25 s, with states of up to 256 KiB and no warm-up traffic. Each link lost 3% of its packets. [The journal](measuring-evacuations.md#moves-on-long-lossy-links) has the scenario.

| Measure | Limit | Floor | Result | Commits |
| --- | --- | --- | --- | --- |
| p99 handoff, ms | A round trip of 340 | 400 | 379, 380 | 89e02753, 337b3c0e |

Two more runs were starved of CPU, and were ended before their reports. On [a busy machine](filling-the-link.md), earlier builds had **424** ms in an unchecked run, and 399.

#### Beside etcd

[The baseline](../lab/benchmarks/README.md#the-baseline) is etcd 3.5 with batched moves. It has no signatures, TLS, workers or payments.
Each system drains 150,000 small jobs, with no delay on the links. A cold drain is the cluster's first traffic, but Custody's replicas have [warmed themselves up](../docs/servers.md#warming-up).
The command is `lab/benchmarks/beside-etcd --measure cold,warm`. It ran at f26b1029, and under `taskset -c 0-5` at 18f13767.

| Drain | Custody, s | etcd, s | Floor | Times as fast |
| --- | --- | --- | --- | --- |
| Cold, on 32 cores | 2.64, 2.54, 3.05 | 4.43, 4.18, 4.14 | 2 | **1.7, 1.6, 1.4** |
| After 20 s of traffic, on 32 cores | 2.51 | 4.21 | | 1.7 |
| Cold, on 6 cores | 7.98 | 6.35 | 1 | **0.8** |

Those runs had the Parallel collector, which does not ship. With G1, [a later build](cost-of-a-job.md#the-cold-drain-on-32-cores) took 3.32 and 3.37 s on 32 cores, and etcd 3.86. That is **1.15** times as fast.

### Emptying a zone

The scenario [`evacuation`](../lab/scenarios/README.md#evacuations) drains 200,000 jobs with 3.4 GB of states through an uplink of 1 Gbit/s. Other zones trade 30,000 jobs a minute meanwhile. [Drills](../docs/drills.md#measuring-an-evacuation) defines each measure.
These are seeds 72431 to 72433, at 88c25d7e.

| Measure | Floor | Result |
| --- | --- | --- |
| Time, s. The bytes alone need 27 | | 43.0, 40.5, 45.9 |
| Share of the uplink that the states filled, % | 70 | **64, 68, 60** |
| A job's stop at p99, for the worst size up to 1 MiB, ms over | 300 | **434, 497, 552** |
| The same at 4 MiB | 300 | **501, 541, 714** |
| The latest payment of any job, s late | 1.5 | 0.69, 1.11, 1.05 |
| Other moves' p99, ms over | 150 | **354, 474, 482** |

All 18 replicas share one disk here. In [traced runs](slow-disk.md), the slow moves were waiting for its syncs.

These later runs are one each, of seeds 81011 and 81012, with other moves for the first 45 s, or 30 in the sick zone. **The machine's host withheld much CPU, and unevenly,** so they do not show which build is faster. Every promise held.

| Measure | Floor | 9e40831e | This release, with one pace for the uplink | The same in `sick-zone`, with 20,000 jobs |
| --- | --- | --- | --- | --- |
| Time, s | | 64 | 74 | 30 |
| Share of the uplink, % | 75, or 70 if sick | **43** | **37** | **61** |
| A job's stop at p99, for the worst size, ms over | 200 | **1,209** | **1,296** | **981** |
| The latest payment, s late | 1 | **1.6** | **1.7** | 0.88 |
| Other moves' p99, ms over | 150 | **877** | **992** | **486** |
| Bytes on the uplink for a byte of state | | 1.15 | 1.09 | 1.18 |
| Bytes written for a byte of state | 5.5 | **8.0** | 5.3 | **6.1** |
| The disk alone, GB/s | | 3.0 | 1.5 | 1.8 |
| The cores waited for the host, s in all | | 306 | 824 | 826 |

The drill lost 129 packets of its own in the first. It gives TCP no real loss, which flatters the other two.

In the scenario `cut-off`, 300,000 jobs fall due at one instant during that drain. This is seed 72433, at the same commit.

| Measure | Floor | Result |
| --- | --- | --- |
| All 300,000 had paid after, s | 10 | 5.2 |
| Share of the uplink, % | 70 | **59** |
| A job's stop at p99, by size, ms over | 300 | **552 to 1,150** |
| Other moves' p99, ms over | 150 | **708** |

### A million jobs

One zone held a million jobs, beside four others and the sink, on 19 virtual machines of 6 or 8 cores. Round trips were 10 to 340 ms, and links lost 1% of their packets.
The other zones traded 30,000 jobs a minute, and all jobs together paid 25,000 times a second.
[The benchmarks' page](../lab/benchmarks/README.md#on-separate-machines) has the commands. [The journal](a-million-jobs.md) has the limits of the method, and the runs that found bugs.

**Drained, with all 17 GB through 1 Gbit/s.** The runs are of 0902cce4 and c8a08e60. In each, the host withheld over a quarter of one receiving leader's CPU. [The journal](where-the-time-goes.md) says where the time went.

| Measure | Floor | Result |
| --- | --- | --- |
| Time, s. The bytes alone need 137 | 200 | 151.8, 153.5 |
| Share of the uplink, % | 75 | 90, 89 |
| A job's stop at p99, ms over | 200 | **568, 622** |
| The latest payment, s late | 1 | **1.4, 1.9** |
| Other moves' p99, ms over | 150 | **697, 698** |

**Drained with no cap on the uplink.** One run of 8ebfd4d8 took 65 s, at 2.1 Gbit/s over TCP with BBR. At p99, jobs stopped for 772 ms over, and other moves took 538 ms over. The latest payment was 1.8 s late. Those links take segments of 60 KB, which [flatters TCP](tcp-carrier.md#on-separate-machines).

**Drained, and then refilled.** The zone had half the bytes (8.6 GB) and half the uplink. A receiver's leader was killed in mid-drain. The runs are of 7ff824f7 and f26b1029.

| Measure | Floor | Drain | Refill |
| --- | --- | --- | --- |
| Time, s. The bytes alone need 138 | 300 | 174, 191 | 184, 191 |
| Share of the uplink, % | 70 | 79, 72 | 75, 72 |
| A job's stop at p99, for the best size, ms over | 300 | 140, 185 | 273, **319** |
| The same for the worst size | 300 | **734, 624** | **741, 761** |
| The latest payment, s late | 1.5 | **1.6, 3.1** | 0.7, **2.3** |
| Other moves' p99, ms over | 150 | 145, 128 | 115, 131 |

**Sick, drained and refilled.** The zone had 17 GB, an uplink of 150 Mbit/s that lost 4%, and a replica down. Every other site was 175 ms from it. A receiver's leader was killed in each part, and the refill also lost a machine. The run is of f26b1029.

| Measure | Floor | Drain | Refill |
| --- | --- | --- | --- |
| Time, s. The bytes alone need 915 | | 1,189 | 1,167 |
| Share of the uplink, % | 60 | 77 | 78 |
| A job's stop at p99, by size, ms over | 300 | Not known | **444 to 2,155** |
| The latest payment, s late | 1.5 | **46.5** | **24.1** |
| Other moves' p99, ms over | 150 | **169** | **237** |

[A bug](bugs/drain-starves-a-workers-payments.md) made the drain's payments late, and was fixed after this run. In the refill, killing its leader left the zone with no majority for 14 s.

After the fix of the late payments, the first 485 s of that drain were repeated at 08cc883d, with no leader killed. The share was 72%, and the latest payment was 1.04 s late. At p99, stops were up to **736** ms over, and other moves **255**.

**Sick, and drained to four standbys.** The zone again had 17 GB, 150 Mbit/s with 4% loss, and a replica down.

| Measure | Floor | Result |
| --- | --- | --- |
| Time, s | 180 | 49.5 |
| A job's stop at p99, by size, s over | 0.3 | **1.6 to 6.6** |
| The latest payment, s late | 1.5 | **6.1** |
| Other moves' p99, s over | 0.15 | **1.8** |

**Destroyed, and taken over by four standbys.** The zone had 17 GB.

| Measure | Floor | Result |
| --- | --- | --- |
| From the order until every job had replayed and paid, s. The hardware allows about 15 | 90 | 40.1 |
| The standbys' own moves in the whole run, p99, s | 1 | 0.74 |

The drain to standbys was recorded in 20c16c16. The takeover is of 0902cce4.

### Recovering the sink

`lab/benchmarks/recovery` destroys a sink of 2 million jobs, and [recovers](../docs/disasters.md#the-sink-is-lost) it. The sink paid again 42 s after the first command, where the floor is 10 minutes.
That is one run on 20 cores of a busy machine, recorded in 0a8f5ed1. The ledger had only 1.5 million payments, and an older one takes longer.

### Instructions

The scenario `instructions --seconds 15` sends 10,000 instructions a second beside 30,000 moves a minute. These are seed 61704 at 337b3c0e, and 72426 at 18f13767.

| Measure | Limit | Floor | Result |
| --- | --- | --- | --- |
| From an instruction to its payment, p99, ms | The links take up to 262 | 362 | **452, 461** |

### Delivery to the bank

`lab/benchmarks/delivery 20000 25` has 100,000 jobs in four zones pay 20,000 times a second, for 25 s. [`custody deliver`](../docs/delivery.md) posts to the example bank over TLS, and that syncs each request. All run on one machine of 32 cores, with no link delay. These are three runs at 0e6190c7.

| Measure | Limit | Floor | Result |
| --- | --- | --- | --- |
| From a payment until the bank has it, p99, ms | Shipping takes up to 200 | 1,000 | 257, 260, 254 |
| Cores that `custody deliver` uses | | | 0.68, 0.68, 0.64 |
| Its memory, MiB | | | 294, 289, 319 |

In one run at 2,000 payments a second, the bank refused connections for ten minutes. The process had 251 MiB before, and 251 to 268 at the end of each minute. It caught up within 45 s. That outage has not been run at 20,000 a second.

### Other figures

These were taken while their features were being built, on part of a machine that ran other work. Each link leads to the method. The commit is the one that recorded the figure.

| Measure | Floor | Result | Commit |
| --- | --- | --- | --- |
| [300,000 jobs that fall due together](fair-sink.md#the-cut-off-and-a-wrong-guess) in a small drain have all paid, s | 10 | 4.3 | b697b038 |
| [50,000 transfers that a cut of 60 s stalled](filling-the-link.md#what-must-not-get-worse) are running, s after the heal | 3 | 2.6 | 1fb9aba7 |
| [A dead worker's 500,000 jobs](groups-of-jobs.md#a-second-attempt-at-the-floor) run again, on 6 cores, s | 12 | **14.2 to 19.4,** in eight deaths | 5f9e5373 |
| [Bytes written in a drain of 1 MiB states](state-store.md#what-each-change-gained), for each byte of state | 12 | 6.5 | 41141776 |
| [Payments a second](fair-sink.md#the-rate-on-a-quiet-machine) at one warm shard, in thousands. Its leader's thread allows 320 | | 206, 224, 217 | 4f8d8688 |
| The same before it is warm | | 168, 160, 155 | 4f8d8688 |
| What [standby copies](standby-copies.md#measurements) add to p99 handoff, with 30,000 jobs, ms | 10 | 2 | ecd22209 |
| What they add to CPU, % | 25 | 21 | ecd22209 |
| p99 of a create that waits for its copy, s | 5 | 1.4 | 3a94721d |
| The latest payment when [the city of the sink's leader is lost](recovering-the-sink.md#three-cities), s late | 5 | 1.0, 1.1 | a6d25f14, d3edb388 |

## The runs at f26b1029

These notes call that build 0.4.0, but its features came out only in 0.5.0.
Earlier runs are in [move-cost.md](move-cost.md), [measuring-evacuations.md](measuring-evacuations.md) and [a-million-jobs.md](a-million-jobs.md). [figures-of-0.3.md](figures-of-0.3.md) has what the manual said before.

Each set of runs had a new virtual machine with 32 AMD EPYC cores and no other work. Its host had other tenants. "Waited" is how long its cores waited for the host's, added over all 32.

### Three releases at full size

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

### Beside etcd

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

### Faults and instructions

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

Five leaders were killed in `peak`, by [the command above](#when-a-leader-dies). From the shortest, the pauses were 32, 130, 320, 354 and 365 ms. All 30,001 moves were done, with a p99 of 465 ms, and the slowest took 839. The machine waited 7 s.

In `instructions --seconds 15 --seed 72426`, all 250,235 instructions were paid once and in order. They waited 277 ms at the median, 461 at p99 and 1,370 at most. Handoffs had a p99 of 371 ms. The machine waited 34 s.

### Evacuation at a fifth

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

### Not run

`bad-day`, the killed leaders and the drains beside etcd did not alternate with older releases. The evacuation did not run on 0.3.0.

# Where the time goes

The main job at full size: a zone of a million jobs and 17 GB is drained through 1 Gbit/s, while all jobs pay and 30,000 other moves a minute go on.
Make this table again after each big change. [The benchmarks' page](../lab/benchmarks/README.md#where-the-time-went) has the commands, and defines the phases.

## The newest table

473059e2 has the drain of 0.5.0. The release's own commit was not run. d2713013 added [a throttle for slow receivers](slow-receivers.md), which lost and was taken out.
Each column is one run, and each kept its promises. Pairs are p50 / p99, in ms over the links' delay. The limit is 137 s.

| | [473059e2](time-tables/drain-473059e2.md) | [With the throttle](time-tables/drain-d2713013.md) | [The same, with a starved worker](time-tables/starved-worker-d2713013.md) |
| --- | --- | --- | --- |
| Time, s. The floor is 200, and the target 150 | 157.3 | **203.1** | **246.8** |
| Share of the uplink that states filled, %. The floor is 75 | 87 | **68** | **56** |
| Half of the receivers' workers had finished; the last, s | 156.2; 157.1 | 201.1; 203.0 | 245.5; 246.6 |
| A job's *stop*; *seal*; *certify* | 14 / 125; 11 / 69; 1 / 31 | 13 / 122; 12 / 70; 1 / 27 | 12 / 149; 9 / 82; 1 / 22 |
| *cross*; *start* | 23 / 271; 21 / 262 | 21 / 295; 23 / 263 | 23 / 156; 23 / 612 |
| All that a job is stopped. The floor is 200 at p99 | 84 / **562** | 85 / **576** | 86 / **826** |
| Its p99 for each receiver | **752, 302, 467, 292** | **997, 309, 362, 544** | **723, 1,210, 1,235, 739** |
| Thousands of jobs that each got | 245, 250, 253, 252 | 52, 382, 240, 326 | 368, 162, 98, 371 |
| CPU that the host withheld from each one's leader, cores of 6 | 2.0, 0.3, 0.9, 0.1 | 3.2, 0.4, 1.5, 0.9 | 0.4, 1.2, 2.5, 0.1 |
| The same from the sink's leader | 0.4 | 1.8 | 1.0 |
| Other moves' p99. The floor is 150 | **789** | **1,212** | **586** |
| Latest payment, s. The floor is 1 | **1.27** | **2.69** | **9.13** |
| What the drain said that it waited for, % | The link 100 | The receivers 85, the link 15 | The receivers 87, the link 10 |
| CPU of all processes, with payments and other moves, ns a byte. The floor is 50 | **180** | **218** | **228** |

**The drain keeps its time and misses its floors for stops, and the tail follows the CPU that hosts withhold.** At 473059e2 the slowest 1% of jobs spent a median of 338 ms in *cross* and 323 in *start*, and only 28 in *stop*.
Other moves' p99 was 870 to 900 ms over on routes from the starved receiver, and 670 to 780 on routes to it. Between the two soundest receivers it was still 260, and in the quietest ten seconds 226. So the floor of 150 would probably be missed on sound hosts too.

**The throttle spared the starved receiver, but the drain lost a fifth of the uplink and its tail was no shorter.** The hosts were worse in that run, and the sender changed its leader once. We had no budget for a control beside it, so how much of the loss is the throttle's is not known.

**One starved worker slows the whole drain.** In the third run the host withheld 4.6 to 5.4 of the 8 cores of one of the sender's machines for a minute. Its worker had a third of the jobs, and all four routes fell to 200 Mbit/s together. We had killed that machine's replica just before the run.

| Run | Result | Most withheld from a leader, cores of 6 |
| --- | --- | --- |
| [Sick](time-tables/sick-473059e2.md), at 473059e2: 150 Mbit/s, 4% loss, a follower dead. Cancelled after 180 s | States filled 83% in the steady stretches, and 78% with the 11.5 s that the cancel took to answer. Stops were 62 / 168, other moves' p99 **264**, and the latest payment **1.2 s** late | 1.0, the sink's. Other moves' p99 was 76 to 130 while it had its cores |
| [Sick](time-tables/sick-d2713013.md), with the throttle | 79%. Stops were 68 / **366**, other moves' p99 **1,464**, and the latest payment **3.0 s** late | 3.3, a receiver's |
| [No cap](time-tables/no-cap-d2713013.md), with the throttle | **115.5 s,** waiting for the receivers 98% of the time. Stops were 112 / **963**. It was not run at 473059e2 | 2.5, a receiver's |
| [The takeover](time-tables/takeover-d2713013.md), at d2713013 | 71.9 s, where the floor is 90 and an earlier run took 40. The standbys' own moves had a p99 of **1.4 s,** and 0.6 before the order. One standby changed its leader. We did not find why it was slower, beyond the hosts | 1.4 at a standby, and 1.3 at the sink |

The runs of 473059e2 had seed 7001 and `--seconds 180`. Those of d2713013 had new seeds, and round trips of 10, 43, 93 and 340 ms. Two to four runs went side by side on separate machines, with up to 900 cores in all, and **may have starved each other's hosts.**
No sick drain was run to its end, which would take 19 minutes. [The whole estate](whole-estate.md) has a drain to 39 receivers.

## With one pace and the TCP carrier

These runs have [one pace](one-clock.md), [the TCP carrier](tcp-carrier.md) and the launcher's flags. The two builds differ little on this path. Each kept its promises. Pairs are p50 / p99, in ms over the links' delay. The limit is 137 s.

| | [0902cce4](time-tables/drain-0902cce4.md) | [c8a08e60](time-tables/drain-c8a08e60.md) |
| --- | --- | --- |
| Time, s. The floor is 200, and the target 150 | 151.8 | 153.5 |
| Share of the uplink that states filled, % | 90.4 | 89.4 |
| Half of the receivers' workers had finished; 90%; the last, s | 150.3; 151.6; 151.7 | 152.3; 153.3; 153.3 |
| Half of the jobs had started again; 90%, s | 70; 125 | 65; 120 |
| A job's *stop*; *seal*; *certify* | 10 / 124; 7 / 30; 1 / 11 | 11 / 91; 8 / 47; 1 / 17 |
| *cross*; *start* | 18 / 309; 25 / 310 | 18 / 325; 16 / 264 |
| All that a job is stopped. The floor is 200 at p99 | 76 / **568** | 63 / **622** |
| Its p99 for each receiver | **285, 417, 698, 224** | **202, 848,** 171, **223** |
| CPU that the host withheld from each receiver's leader, cores of 6 | 0.3, 0.8, 1.6, 0.1 | 0.3, 1.6, 0.1, 0.4 |
| Other moves' p99. The floor is 150 | **697** | **698** |
| Latest payment, s. The floor is 1 | **1.37** | **1.86** |
| The sending leader: idle; its UDP thread ran; its TCP thread, % | 59; 34; 23 | 52; 36; 25 |
| CPU of the sender's three replicas, ns a byte | 24 | 25 |
| CPU of all processes, with payments and other moves, ns a byte. The floor is 50 | **178** | **170** |

**The link is now the limit, and no thread of the sender is near full.** The states need 137 s, and TCP's headers and resends, Seals and payments take most of the rest. With no cap, [8ebfd4d8 took 65 s](time-tables/no-cap-8ebfd4d8.md).

**The tail of the stops is worse than before, and in both runs it follows the receiver whose host withheld the most CPU.** A drain [does not spare such a receiver](bugs/drain-crowds-a-starved-receiver.md). No run had four sound receivers, so we cannot say how much of the rise is the new code's.

**The takeover** of [0902cce4](time-tables/takeover-0902cce4.md) took 40.1 s, from 68.9. The standbys' own moves had a p99 of 742 ms, from 14 s, and no leader changed. Half of the jobs had started by 17 s, and 90% by 30. The busiest threads were the sink's reader, at 62%, and the standbys' state and reader threads, which also waited for a core a fifth of the time.

The first drain and the takeover ran at the same time, on separate machines, with `--seconds 220` and 170. The second drain had 180. These machines pass TCP in segments of 60 KB, which flatters it. The sick zone was not run again.
[The heap's flags and two limits](bugs/large-states-outlive-their-moves.md) changed after these runs.

## The earlier table

Each column is one run on 19 machines, and links to all of its figures. Every run kept its promises. Pairs of times are p50 / p99, in ms over the links' delay.

**The limit is 137 s,** which is 17.15 GB at 1 Gbit/s. With today's parity, headers and Seals the sender puts 20.3 GB on the wire, which need 162 s. A disk needs 57 s.

| | [9e40831e](time-tables/drain-9e40831e.md) | [39fb7f83](time-tables/drain-39fb7f83.md) | [034e0e68](time-tables/drain-034e0e68.md) |
| --- | --- | --- | --- |
| What is new | | Seals log only a hash; slots for purges; new JVM flags | States go ahead |
| **Time, s.** The floor is 200 | **263** | **213** | 169 |
| Over the limit | 1.9 times | 1.6 | 1.2 |
| Half of the receivers' workers had finished; 90%; the last, s | 262.6; 262.8; 262.9 | 212.2; 212.5; 212.9 | 168.2; 168.7; 168.7 |
| Half of the jobs had started again; 90%; all, s | 117; 213; 263 | 99; 176; 213 | 73; 133; 169 |
| A job's *stop* | 11 / 72 | 7 / 71 | 10 / 108 |
| *seal* | 16 / 70 | 8 / 28 | 7 / 23 |
| *certify* | 3 / 28 | 1 / 24 | 1 / 9 |
| *cross* | 55 / 170 | 53 / 143 | 29 / 120 |
| *start* | 13 / 61 | 13 / 48 | 20 / 98 |
| *admit*, and *fence*, while the job may already run | 37 / 106, and 42 / 137 | 35 / 89, and 49 / 114 | 26 / 99, and 28 / 83 |
| **All that a job is stopped.** The floor is 200 at p99 | 111 / **270** | 87 / **204** | 75 / **251** |
| The same at 4 MiB | 298 / **520** | 243 / **578** | 56 / 174 |
| Latest payment, s. The floor is 1 | 0.97 | **1.19** | **1.06** |
| Other moves' p99. The floor is 150 | **152** | 141 | **215** |
| Up to the 90%, the sending leader's cores: computing; sending UDP; the tunnel and the rest; idle, % | 29; 11; 15; 41 | 22; 12; 14; 51 | 18; 11; 13; 58 |
| Its disk was busy, % | 19 | 15 | 8 |
| **Its UDP thread ran;** its loop; its state thread, % | **88;** 55; 44 | **94;** 46; 44 | **87;** 36; 18 |
| Its collector's pauses, % | 4.4 | 2.0 | 2.7 |
| The other machines were idle; their disks busy, % | 48 to 83; 9 to 16 | 48 to 91; 7 to 17 | 42 to 90; 7 to 18 |
| What the drain said that it waited for | The link, always | The same | The link 87%, the receivers 13% |
| CPU of the sender's three replicas, ns a byte | 73 | 37 | 29 |
| Bytes that the zones' replicas wrote for each byte, with other moves | 9.3 | 5.5, without one lost follower's | 5.8 |

**There is no tail.** In every phase the four routes end within a second of each other, since one thread feeds them all. The last tenth of the jobs takes about twice its share of the time because it has twice the bytes, and the rate does not fall.

**The machines mostly wait, and in the first two runs they waited for one thread:** the one on which the sending leader codes, encrypts and sends every packet. So it must be given less to do, and a better pace cannot shorten this drain.

- The uplink's queue dropped nothing, and taking its cap away gained nothing.
- At 39fb7f83 that thread ran for up to 986 ms of a second, and often slept under 100 times in one.
- When the host withheld CPU from the leader, the rate fell with it, from 600 Mbit/s to 371.
- It costs 13.5 ns a byte at 9e40831e, or 16 µs a packet, and 11.7 at 39fb7f83. A profile of the first shows no single cause: Java takes 55% (parity 12%), the kernel 22% and quiche 14%. The tunnel's device accounts for 10% at most.

**In the last run the link was the limit:** it was 96% full, and 16% of what it carried was not states. **Do not credit that to sending ahead.** Its leader was on another machine, where the same UDP code cost 8.6 ns a byte. [On equal cores](send-ahead.md#beside-the-old-path), sending ahead made no drain faster.
So the floor of 200 s holds on the faster of these machines, and was missed on the slower.

What sending ahead did change is the stop of large states, which fell to about 50 ms at the median and under 200 at p99. States of up to 2 KiB now set the p99, at 270 to 293 ms.

### What we chose to fix next

1. **The uneven spread** below, which came with sending ahead.
2. The UDP thread. Only a second carrier or more threads can pass 1 Gbit/s.
3. Small states' stop. At p99, *stop*, *cross* and *start* each take about 100 ms, and other moves rose with them.
4. Parity and headers, which keep a full link 25 s over the limit.

## At the limits

The table has single runs of 9e40831e on the same machines, and each kept its promises.

| Run | Result | What limits it |
| --- | --- | --- |
| [No cap on the uplink](time-tables/no-cap-9e40831e.md) | 280 s, or 490 Mbit/s. The floor for 10 Gbit/s is 70 s | The same thread, at 13.4 ns a byte. The host withheld a tenth of that machine. For a byte, the sending leader took 45 ns, its followers 30, its workers 15, and the receivers' replicas 171 with their other moves |
| [Sick](time-tables/sick-9e40831e.md): 150 Mbit/s, 4% loss, a replica down. Cancelled after 180 s and 196,365 jobs | States filled 76% until then. Stops were 156 / **350** ms over, and other moves' p99 **183**. The latest payment was 0.91 s late | The link. *Cross* is 123 / 297 ms, so jobs are probably stopped to stand in a queue |
| [The zone is destroyed, and taken over](time-tables/takeover-9e40831e.md) | 68.9 s. Half of the jobs had started by 26 s, and 90% by 50. Half of the workers had finished by 63.6 s, and 90% by 68.5 | Each standby leader's state thread: up to 68% running, 12% waiting for a core, 4% on disk, and paused for 7%. The farthest standby had 172,000 jobs to the others' 276,000, and was done in half the time |

### The hard cases

1. **One thread sends 0.5 to a little over 0.8 Gbit/s of states** on these cores, whatever the uplink. The floor for 10 Gbit/s needs 2.
2. **Since states go ahead, a drain spreads its bytes evenly but not its jobs.** At 034e0e68 the receivers got 453,000, 369,000, 91,000 and 87,000, where each had got 211,000 to 274,000. The small jobs went to the two farthest zones, which now have five times the others' payments. It was not traced.
3. **A drain blames the link when its own thread is full.** An operator would buy a wider uplink, and gain nothing.
4. **A takeover stalls the standbys' own moves:** 14 s at p99 and 28 s at most, where the floor is 1. Earlier runs had 7 to 22 s at most. One standby also handed over its lead 2.5 s after the order, because its busy leader did not hear a zone that a follower heard. [The queue has since been found](spare-time.md).
5. **States of 4 MiB stop about twice as long as the rest** when they cross after their Stop, and half of that is *cross*. Sending ahead mends it.
6. **A machine that vanishes with a worker makes payments 18 s late.** One was lost by accident, 42 s after the drain of 39fb7f83, with about a third of its zone's 280,000 jobs. The floor is 12 s for 500,000. Other moves took up to 6 s. It was not traced, and its logs were lost. That run's figures lack its worker's starts. [A small repeat](spare-time.md#a-worker-that-falls-silent) has the likely causes.
7. Cancelling a drain with 800,000 jobs left took 8.8 s to answer. It stopped sealing at once.
8. Creating jobs keeps the leader's state thread 77 to 90% busy, at about 4,000 a second. In one set-up the leader judged itself stalled, and handed over to the machine that the host was starving.
9. The sink's leader keeps an off-site thread 32 to 42% busy, in spells that look like one backup after another.

### A wrong guess

We first took a thread's busy share as proportional to its bytes, and said from it at what rate each would be full. The sick run refutes that: the UDP thread was 86% busy there too, with a fifth of the bytes, and the tunnel 70% as before.
A thread that has time probably wakes for fewer packets at once. We did not profile it. So a busy share shows a limit only beside the count of wake-ups, which `time-table` now prints.

## The method

The questions were written before the machines were started. One test machine cannot answer them: three copies of 17 GB at each end are over 100 GB, and its replicas share one disk.

1. How long does the million-job zone take to drain with all 17 GB, and how far is that from the limit? Which phase and which machine hold it up?
2. With no cap on the uplink, what rate does it reach, and what limits it?
3. What do a sick zone and a takeover wait for?
4. At 0902cce4: do the one pace, the TCP carrier and the growing heap together keep the floors at 1 Gbit/s? Does a takeover of a million jobs still stall its standbys' moves?
5. At 473059e2: do the new heap flags and windows keep the floors, and what do the slowest jobs and moves wait for? Then the same for the last build, healthy, sick and with no cap.

```sh
big-zone drain 1 --jobs 1000000 --seed 7001 --seconds 330    # then 280 and 230
big-zone no-cap 1 --jobs 1000000 --seed 7001 --seconds 240
big-zone sick-drain 1 --jobs 1000000 --seed 7001 --seconds 180
big-zone takeover 1 --jobs 1000000 --seed 7001 --seconds 170
```

Every run is listed. The runs of 9e40831e had only the timing of drained moves added.

- The virtual machines had AMD EPYC cores: 8 for the sender and the drill, and 6 for the rest. Each replica of five zones and the sink had one, and a zone's machine also ran a worker. The off-site log was on the drill's. Processes had the launcher's flags, and workers `-Xmx12g`.
- Round trips from the sender were 10, 35, 87 and 340 ms, and 175 to the sink. Every link lost 1% each way. Losses came singly, in the sick run too.
- The uplink was a queue of 50 ms on each of the sender's machines, for all that it sent to other sites. So the payments of two of its three workers did not share the leader's cap. Nothing else was capped, and nothing at all in the takeover.
- **Links are tunnels, which one thread on each machine serves.** With `iperf3`, the sender's carried 1 Gbit/s of UDP beside 1.8 of TCP, and lost 0.3%.
- **Machines differ by up to twofold, and the leaders were not on the same ones in each run.** So the columns do not show each change's own gain. Nor are CPU figures comparable with one machine's: all processes took 360 ns a byte at 9e40831e, and over half of that was there before the drain began.
- In the sick run we meant to kill a follower, and killed the leader, 11 s before the drain. In the run with no cap, the other moves ended 40 s before the drain did, and a profiler ran on two leaders for 8 s.
- The last run's sending leader also vanished, after the drain and after its logs had been copied.
- Disks wrote about 300 MB/s with `dd`. Clocks differed by up to 70 ms, which the tables correct.

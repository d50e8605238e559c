# Separate machines

**Problem.** Local drills share one kernel. Their proxies end TCP on loopback, so no window is ever
small; a killed process keeps its page cache, so a missing fsync cannot show; and there is one clock.

**Method.** The tarball went onto virtual machines (AMD EPYC) as `docs/deploying.md` says. The
machines did not boot with systemd, so each unit's command was run by hand as the user `custody`, and
the units were only checked by `systemd-analyze verify`. Links were tunnels with an MTU of 1,500 and
added delay. They carried about 450 Mbit/s, on the machines' own cores. `custody drill --cluster` ran on
one more machine, with no delay to any site. Each figure is from one run.

## Faults

Three zones and the sink had 12 machines of 2 cores, one for each replica, with round trips of about
40 to 340 ms. Jobs paid and a drain ran throughout. In order:

1. 2% loss, 2% duplicates and 5% reordering on every machine, inside sites too.
2. One-way cuts between zones and from the sink, then one zone cut from the others for 60 s.
3. Every replica's clock moved, by -6 to +6 hours, and back two minutes later.
4. Power loss that drops unsynced writes: single replicas in turn, which catches the leader; a
   majority; a whole zone; the whole sink; all 12 machines. Each was started again within 5 s.
5. A full disk, a disk of 20 operations a second on each of a zone's replicas in turn, and an empty disk.

| Commit, kernel | Moves a minute | Done | Violations | Waiting at the end of the 60 s cut | All done and paying after |
| --- | --- | --- | --- | --- | --- |
| 8ae84ce, default BBR | 12,000 | 71,017 | 0 | 4,901 | 5.4 s |
| ebce597, default CUBIC | 30,000 | 194,449 | 0 | 11,993 | 5.8 s |
| d3a07c4, tuned BBR | 30,000 | 130,500 | 0 | 11,835 | 4.5 s |

In the first run two replicas of one zone shared a machine, and a wiped directory stood for the empty
disk. In the second, the new machine was ready only as the traffic ended, and then rejoined. The third
was shorter, with one one-way cut and one replica's slow disk, and with no round of single replicas and
no empty disk.

In the second run, power loss at a leader stopped moves for 1.6 to 2.8 s, since a machine without power
closes no connection. After a majority, a zone, the sink or everything lost power, moves were done again
4 to 9 s after the processes were started. Loss cost the most: with default CUBIC, handoffs reached 12 s.
In the third, with tuned BBR, they reached about 2 s. The third also had more seconds with a p99 of 0.5 to 1 s
once the faults had ended. Both the collector and the congestion control had changed, and the cause is not known.

A replica with a full disk logged the cause, exited, and rejoined once there was space. A slow disk
under a follower did not show, and under the leader it held moves up by 4 to 6 s, until an election.

## State size

The guess was that `tcp_slow_start_after_idle=0` and larger buffers would be the cure. But they keep only
a window that has already grown, and each new leader dials new connections. So the route's `initcwnd`
was set with them; the three were not measured apart. The table is in `docs/deploying.md` of 0.2.0. Its default rows are
from 8ae84ce, 6c3afe8 and 4f879be, and the tuned one from 8ae84ce and 4f879be. Sizes went in rising order,
so each could profit from the window that the last had left, and a cold link can be worse than the
default rows. BBR, with no `initcwnd`, is better than CUBIC for large states, but its pacing took 24 KiB
past 500 ms too.

Two faults of the product showed, which no proxy had:

| Fault | How it showed | Fix | After |
| --- | --- | --- | --- |
| A big state was sent twice. A ping queued behind it was answered first, so the state looked lost while it was being stored | `ss` counted 26.5 MB sent for 17.8 MB of states (in network namespaces on one machine, joined with 340 ms of delay) | Once overtaken, an envelope gets time in proportion to its size (8ae84ce) | 24.7 MB acknowledged for 24.6 MB |
| States up to 64 KiB took the express lane, and used up its window | With one every 2 s, small moves on that link had a p99 of 852 ms (default CUBIC) | The limit is 8 KiB, which fits the first window (4f879be) | 442 ms. The 64 KiB moves pay for it: their median went from 376 to 720 ms |

**4 MiB states still delay small moves.** With one every 2 s amid 100 small moves a second, the small
ones' p99 went from 381 to 543 ms at 4f879be, and was 813 and 836 ms in two earlier runs. Those that began with a big move
were typically 110 to 170 ms late, which is the time to copy 4 MiB to two followers here (73 ms each):
the zone has one log. The rarer delays of 400 ms and more were not traced; the tunnels did drop
packets in such bursts. Not tried: sealing a big job with its stored checkpoint, which would spare the sender's log
but lengthen the receiver's replay; and storing a state in pieces, between other entries.

## Full size

40 zones of 3 replicas, 2 million paying jobs, five minutes after 20 s of warm-up. Five sites of three
8-core machines held eight zones each, with a zone's replicas on different machines. Round trips between
sites were 43 to 340 ms, and about 2 ms inside one, which was a fifth of the pairs of zones. The sink had three more machines, 92 to 175 ms away.

| Commit | Kernel | Moves a minute | Handoff p50 / p99 / p99.9 / max, ms | Overhead p50 / p99 |
| --- | --- | --- | --- | --- |
| 68db2a4 | Default, BBR | 30,000 | 198 / 371 / 579 / 1,574 | 20 / 117 |
| 4f879be | Tuned, CUBIC | 30,000 | 196 / 366 / 391 / 467 | 20 / 60 |
| 6c3afe8 | Tuned, CUBIC | 300,000, for one minute | 299 / 824 / 1,008 / 1,215 | 73 / 617 |

No run broke a promise or failed a move. The target of 25 ms of overhead at p99 is missed, and so is 300,000 a
minute: the zones' machines were 40 to 80% busy as it began, and most of the slow seconds were those
around the bursts at twice the rate. Neither was profiled here.

| JVM | Flags |
| --- | --- |
| Zones' replicas and workers, 11 on a machine | `-XX:ActiveProcessorCount=2 -Xms1g -Xmn128m -XX:+AlwaysPreTouch -XX:MaxTenuringThreshold=1 -XX:FreqInlineSize=35 -XX:MaxInlineLevel=4 -XX:InlineSmallCode=400 -XX:LoopOptsCount=5` |
| The sink | `-XX:-UseSerialGC -XX:+UseParallelGC -Xms4g -Xmx4g -Xmn512m -XX:+AlwaysPreTouch -XX:MaxTenuringThreshold=1` |
| The fault and size runs | The defaults |

These were added to the defaults of the time, which had the serial collector. The runs below had the launcher's flags.

## Rising rates

The same 40 zones and 2 million jobs, on 19 virtual machines of 8 cores. One scenario joined `full-size` at five rates:
30,000 a minute for 120 s, and the rest for 40 s each. The two busiest zones were 340 ms apart. Processes had the
launcher's flags and a collector's log. The two runs had different machines, whose speeds vary by up to twofold.

| Moves a minute | 390f889, one sink, default BBR: handoff p99 / max | Overhead p50 / p99 | fbacc4d, four shards, default CUBIC: handoff p99 / max | Overhead p50 / p99 |
| --- | --- | --- | --- | --- |
| 30,000 | 373 / 1,046 | 21 / 100 | 383 / 1,078 | 29 / 65 |
| 60,000 | 396 / 1,186 | 23 / 136 | 390 / 1,137 | 29 / 78 |
| 120,000 | 428 / 1,046 | 26 / 192 | 435 / 1,118 | 41 / 153 |
| 200,000 | 497 / 1,060 | 34 / 239 | **507** / 1,107 | 50 / 248 |
| 300,000 | **627** / 1,267 | 46 / 386 | **570** / 1,349 | 64 / 315 |

So p99 passes 500 ms at about 200,000 a minute, and both targets are still missed. Each run had 524,609 moves, and its checks
passed. The four shards shared the sink's three machines. That federation was ready in 16 s, and its jobs had all paid 49 s after set-up began.

| | 390f889 | fbacc4d |
| --- | --- | --- |
| Cores busy on a zones' machine, of 8, at 30,000 and at 300,000 | 1.4 to 2.9; 3.5 to 6.0 | 1.6 to 3.4; 3.7 to 6.1 |
| The largest replica and worker at 30,000, MiB | 311 and 224, of three machines | 384 and 317 |

### Where the time goes

We suspected the collector, the compilers and the busiest zone's loop. Per-thread CPU and the collector's logs at 390f889
cleared them at 30,000 a minute. On the busiest zone's machines, pauses had a p99 of 8 to 16 ms, and compiling took 0.1 to 0.2
of a core. Even at 300,000, that zone's loop took 0.27 of a core, its network threads 0.41, and the sink's loop 0.36.

`ss` showed the largest cause: TCP held data back. These runs, of bf26214 with the change of f8310c4 and on one set of machines, differ only in the
kernel. They had 70 s at 30,000 a minute, 20 s at 200,000 and 30 s at 300,000. Each was stopped before its evidence was fetched,
so it checked nothing.

| Kernel | Overhead at 30,000: p50 / p99 / p99.9 | Handoff p99 at 200,000 | At 300,000 |
| --- | --- | --- | --- |
| Default, BBR | 26 / 104 / 353 | 516 | 580 |
| Default, CUBIC | 24 / 59 / 178 | 543 | 520 |
| Tuned, CUBIC | 24 / 58 / 103 | 477 | 541 |

| Cause | Evidence | What could be won |
| --- | --- | --- |
| BBR paces, and now and then shrinks the window to four packets to measure the round trip | In samples of `ss` on nine machines at 30,000, data was held back 296 times, 66 of them at a window of 4. With CUBIC, 24 times | 45 ms of p99. We could choose CUBIC for each socket, but it does far worse [under loss](#faults), so the kernel's choice stands |
| A move's round trips inside its sites | By the protocol there are six: the client, the worker, and a commit and a signing in each zone. A ping there took 1.2 to 2.8 ms, and 3.5 to 8 at p99. Pings to the sink were within 2 ms of nominal at the median | About half of the median of 24 ms, on a real network. The stages were not traced |
| The sink's machines stall for 40 to 110 ms, about every 21 s | Pings stall too, and the slowest moves gather at those times. With no Custody running, writing 192 MB caused no stall and deleting it one of 39 to 51 ms. So the likely cause is a compaction's deletions, on this hypervisor | With CUBIC, p99 overhead was 71 ms where the sink was as far as the receiver, and 48 elsewhere. In the run with four shards, these pings had a p99 under 11 ms, against 30 or more with one sink |
| At 300,000, the scenario's bursts at three times the rate | With tuned CUBIC, p99 overhead was about 500 ms in a burst and the half second after, and mostly 110 to 200 otherwise. The machine of the busiest leader had more threads waiting for a core than running (390f889) | Perhaps the target, with a machine for each busy leader. Not tried |
| The tunnels | They took 1.6 of the 6 busy cores on that machine, and as much on the sink leader's | Nothing in the product |

None of these has a small fix in our code, and with a median of 21 to 29 ms these machines cannot show a p99 of 25.

### On faster machines

Two later runs had machines whose tunnels carried about 2 Gbit/s, with default CUBIC and one sink. The code on a move's path was the same in both.

| Moves a minute | 052ffc2: handoff p99 | Overhead p50 / p99 | d27f02e: handoff p99 | Overhead p50 / p99 |
| --- | --- | --- | --- | --- |
| 30,000, for five minutes | 352 | 10 / 53 | 356 | 13 / 43 |
| 60,000 | 351 | 11 / 81 | 354 | 13 / 31 |
| 120,000 | 353 | 13 / 124 | 358 | 14 / 81 |
| 200,000 | 453 | 17 / 257 | 366 | 16 / 78 |
| 300,000 | **744** | 71 / 559 | 372 | 21 / 141 |

So the machines decide whether 300,000 holds. In the second run we read each thread's CPU at that rate. The busiest zone's loop
took 0.26 of a core and the sink's 0.33, but the sink's one decoder, which checks certificates, took 0.68 and up to 1.0. In the first
run the sink's leader used 3.0 cores for the work that took 2.1 in the second, so its decoder was probably saturated: p99 kept rising.
Checking one entry's certificates on several threads is the next thing to try. Shards divide that work too.

Power loss was repeated at d27f02e, at 30,000 a minute: 78,594 moves and no violation. Moves paused for 1.0 s when a leader lost power,
10.4 s for a whole zone and 12.4 s for the whole sink, of which 5 s passed before the restart.

## 200 zones

200 zones of 3 replicas and a worker ran on 21 virtual machines of 8 cores and 32 GiB, about 38 processes on each. The sink had three more
and the drill one. Links were as above, with default BBR. `full-size --zones 200` made 2 million paying jobs and 30,000 moves a minute:
20 s of warm-up, two healthy minutes, and one in which leaders were killed. No limit on the number of zones was met in the
federation file, TLS, the commands or the drill, which had `-Xmx24g`.

**The launcher's flags do not suit so many on a machine.** The federation was ready after between 111 and 165 s, and creating the jobs
saturated the machines again, with about 2 cores on each compiling. We stopped that run in its set-up. The two below gave the zones
`-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=0.1 -Dcustody.network.threads=1`.

| | 390f889 | bf26214 with the change of f8310c4 |
| --- | --- | --- |
| Until every zone heard every other | Over 70 s | 61 s |
| Creating the jobs, until each had paid | 123 s | 99 s |
| Healthy handoff p50 / p99 / p99.9 / max, ms | 213 / 407 / 503 / 1,222 | 214 / 428 / 551 / 1,203 |
| Healthy overhead p50 / p99 | 37 / 145 | 39 / 161 |
| Cores busy on the zones' 168, tunnels included | 95 | 95 |
| A replica with 10,000 jobs, MiB: median, most | About 203, 336 | About 204, 277 |
| The sink's leader | 2.6 cores, 1.8 GiB | 2.9 cores, 2.2 GiB |
| Moves done; violations | 100,240; 0 | 100,251; 0 |
| After a leader's kill: the longest that its zone finished no move, s | z01 1.1, z03 1.6 | z01 1.3, z02 1.4, z03 0.6, z05 1.9 |
| The slowest move from that zone, s | z01 5.4, z03 9.1 | z01 2.6, z02 4.4, z03 1.7, z05 4.1 |
| The slowest move to it, s | z01 2.5, z03 4.2 | z01 1.9, z02 2.4, z03 2.7, z05 4.7 |

**A new leader dialled in the wrong order.** The election took 0.4 s, and the six links that followers keep ready worked at once. But
the leader then dialled three replicas and a bulk lane for each other zone, nearly 800 handshakes, and the slow moves ended roughly in the order of their
destinations' names. Now a zone that a move waits for goes to the front of the line, and a zone whose leader calls first is spared the dials to
its followers (f8310c4). The second run also had a faster start for replicas, and its kills came 13 s apart, where the first's were 27. Some moves still take over
3 s. That was with one network thread on a machine 60% busy; a new leader with a machine to itself was not measured.

**Idle links cost more than the moves.** With no jobs, three sampled machines used 3.0 to 5.8 cores, on the launcher's flags: 40,000 links each
carry a ping a second. Pinging idle links less often would delay noticing a cut. On a machine of its own a leader pays only
the fraction of a core below, so nothing was changed.

### One zone among stand-ins

This came first, on one machine. The sink's part is in [sink.md](sink.md#when-to-shard).

One real zone with no jobs, on the launcher's flags, had stand-ins for its neighbours, all in one other process. Each kept
both lanes open in both directions and exchanged a ping a second, over TLS. They took no moves and gave no checkpoints.
The three sizes ran side by side on 8 cores, and CPU is over 20 s, after 70 s.

| Zones | Leader: CPU, ms a second | Its memory, MiB | Its sockets | Follower: CPU, memory | Until every neighbour had both lanes to a cold leader |
| --- | --- | --- | --- | --- | --- |
| 5 | 67 | 180 | 22 | 27 ms, 175 to 184 MiB | 1.0 s |
| 40 | 75 | 194 | 162 | 30 ms, 175 to 178 MiB | 2.2 s |
| 200 | 121 | 218 | 802 | 26 ms, 199 to 207 MiB | 6.4 s |

A neighbour costs a leader about 0.3 ms a second, 0.2 MiB and four sockets, so the federation's idle cost grows with the
square of its size: about 11 cores of pings at 200 zones. The last column is the thing to watch, though it includes the cold
stand-ins' own handshakes. A new leader must shake hands with every zone.
Dialling a zone only when a move needs it would remove both costs, but zones would then
learn of a policy or a dark link only when they tried to move a job. It is not built.

With 198 zones down, two live zones got to the end of a small drain, and each leader spent 0.47 of a core on dialling
the rest. That drill was stopped while it fetched its evidence, so it checked nothing.

## A soak

f1522a14 ran for 30 minutes with each of 12 replicas and 3 workers on its own machine of 4 cores, on the launcher's flags. Round trips were 20 to 340 ms, with
mostly 1% loss. 50,001 jobs made 5,000 payments and 500 moves a second. Half of the moves had 256 bytes of state, and half a mix of up to 256 KiB.

There were 23 faults, from the fifth minute to the 27th: three leaders and a worker paused, five leaders slowed, one killed, power lost by three leaders, a worker
and the whole sink, rolling restarts of three sites, two restarts of a worker, and the three faults in [suspension.md](suspension.md#on-separate-machines).
No process of z02 was restarted, so that a leak there could show.

One drill checked it all: 900,404 moves, all done, and 9,361,000 payments, with no violation. No process crashed. The only warnings were three of gRPC's,
from leaders that woke from a pause and wrote to closed streams.

| Minute | 4 | 12 | 22 | 30 |
| --- | --- | --- | --- | --- |
| Zones' replicas, resident MiB | 277 to 329 | 312 to 375 | 315 to 477 | 290 to 360 |
| The sink's replicas | 989 to 1,052 | 701 to 1,115 | 1,085 to 1,153 | **1,225 to 1,337** |
| The worker that was never restarted | 507 | 561 | 584 | **600** |
| Any replica's file descriptors | 136 to 143 | 138 to 148 | 135 to 153 | 138 to 157 |

Handoff p99 was 414 to 451 ms in the first three minutes, and 390 to 393 in the last three. Over the whole run it was 1,411 ms. A fault of one leader
stopped its site's moves for 0.9 s at most, though single moves took up to 3.9 s. After the whole sink lost power, every zone finished moves within 6 s of its start.

**The sink's resident memory was not level at the end,** nor quite the worker's. The sink's rose by about 20 MiB a minute, 13 minutes after its last restart.
We suspected a leak, but after a full collection it held 210 MiB, of which 171 are the cache's fixed table, against 195 in use before the first job. Its heap
had 1,612 MiB committed, so the likely cause is the collector touching pages for the first time. The run was too short to show that end, and native memory was not
measured apart. The worker held 64 MiB after a full collection, and the z02 replica that we looked at 35.

## What 0.3.0 had to show

Unless a section says otherwise, three zones and the sink had a machine of 4 cores for each replica and each worker, and the launcher's flags. The zones were 90, 235 and 340 ms
apart, and the sink 20, 90 and 235 ms from them. The MTU was 1,500, TCP was CUBIC, and UDP buffers were limited to 212,992 B. `custody drill --cluster` played 30,000
moves a minute with the mix, spread evenly over the six directions, on jobs that paid every 10 to 30 s. It checked every run.

These machines are slow and unequal. One follower took 0.15 of a core for the work that took its twin 0.46, and the host took up to 0.7 of a core from another. A
zone's leader sends 130 Mbit/s at this load, through a tunnel that runs on its own cores.

### Leaders that die or fall ill

All at f188fa38 with 1% loss, in two runs of 100,096 and 134,925 moves with no violation. A pause is the longest that a zone with waiting moves finished none. The last column
runs from the fault until the last quarter of a second in which two or more moves were asked for that took over 500 ms.

| Fault of the leader | Site | Pause, s | Slowest move, s | Under 500 ms again after, s |
| --- | --- | --- | --- | --- |
| Killed, twice each | z01; z02; z03; sink | 0.38; 0.31; 0.53; 0.30 at most | 0.9; 1.1; 1.1; 0.7 | 0.3 to 2.3 |
| Paused | z03 | 0.74 | 1.4 | 1.0 |
| Stopped for 200 ms in 250 | z01; sink | 0.46; under 0.3 | 1.5; 0.8 | 1.8; 1.3 |
| Stopped for 100 ms in 200 | z02; sink | Under 0.3; 0.34 | 1.2; 0.7 | 2.3; 1.5 |
| Stopped for 300 ms in 330 | z03 | 1.45 | 3.7 | **5.5** |
| Cut off from other sites | z01; sink; z03 | 1.49; 1.62; 1.52 | 2.2; 1.9; 2.5 | 1.8; 2.1; 1.9 |
| Cut off from z03 alone | z02 | Under 0.3 | 2.7 | 2.1 |

The floors are 1 s of pause for a death, and 5 s for an illness. In the case that missed, the median move was under 500 ms after 4 s, and a few stragglers make the 5.5.
The leader decided after 1.6 s, since it takes four stalls to be slow. Handing over took two more stalls, 0.75 s. Its heir had never led, and took 1.3 s
over the first run of the backlog, of which 0.4 was the worker's stop.

### Power loss in checkpoints, copies and archiving

A power cut at a random time seldom lands in any of these. So a watcher froze the machine's replicas 0 to 100 ms after the telling file appeared, and the power was cut after that, which drops whatever was not synced.

| Frozen when | Times | Who then lost power |
| --- | --- | --- |
| A new table appeared in `rows/`, from a flush or a compaction | 9, in four rounds | All three machines, each with a replica of two zones and the sink |
| An emptied replica began to store its copy | 4 | All three twice, and twice the copier alone |
| The sink began a file of the archive | 8 | One machine with the archive and the sink's three replicas, since there was no network file system |

At f188fa38, the first two had 68,208 moves and 1,971,000 payments, and the third 13,653 and 729,935, read back through the archive. There was no violation, and no draft was left.

The copy was then rewritten, so we cut its power again at c1ca28fa, with 200 to 430 MiB of rows a site, 100 moves a second and two drills. There were seven cuts. The copier alone lost power three times while storing
(an emptied zone replica, an emptied sink replica, and a zone replica that had been away for 168 s), once with the copy renamed to `rows.next`, and once just after adopting it. All three machines lost power once
mid-copy and once at `rows.next`. After each restart the copier was level at the first look, 9 to 14 s later, and `custody status` was clean. A copy that was cut short went on from what it had flushed, and one that
had been renamed was not fetched again. The 49,500 moves and 6,077,414 payments had no violation. The slowest move took 13 s, across a cut of all three. The second drill's last check read both zones from
replicas that had been cut while copying. The sink's copier led for 19 s under load, but neither last check read the ledger from it.

### A dead machine, and a disk from the past

[The journal on suspension](suspension.md#on-separate-machines) has the first trial. At f188fa38, z03's leader was destroyed at peak and suspended 128 s later. The power was then cut at the leader, at the follower,
and at both. The first move was done 3.0, 3.0 and 3.3 s after the processes started, and the 124,466 moves had no violation.

In another run, moves were committed for 10 s on replicas 1 and 2 alone. Then 1 was killed, 2 was rolled back by 30 s, and 3 was started. They elected nobody for 135 s, which is
longer than a suspension takes. Replica 1 led 1.5 s after it was started again, and nothing was lost.

### Where a move's time goes with three zones

Without loss, the first 100 s at f188fa38 had a p99 of 439 ms, and an overhead of 38 ms at the median. A zone's loop was 50 to 70% busy with 167 moves a second each way, and its profile was flat: the
largest items were the sync (8%), checks of signatures (8%) and look-ups of rows that do not exist (5%). Once warm, 75e7dee5 had 376 to 386 ms.

We suspected the collector. After each marking G1 shrinks the heap to little more than the young generation, and so starts to mark again at once: a pause of 12 to 24 ms every
two seconds. Raising the heap's free share in running replicas ended the marking, and cut a leader's time in pauses from 2.6% to 0.6%. But p99 went only from 381 to 379 ms, and each leader
took 50 to 160 MiB more. We dropped it, though the launcher later got a floor of 160 MiB for the heap, for the same pauses.

### Forty zones

Machines and links were as in [Full size](#full-size), with 2 million jobs, zones drawn by Zipf 0.8, and three times the rate for half a second in ten. The zones had the manual's flags
for a shared machine, but G1. Each run began cold.

With the mix, f188fa38 played ten minutes at 30,000 a minute. **p99 was 367 to 386 ms in every ten seconds, and there was no election.** It then went faster:

| Moves a minute, with the mix | p99 of each ten seconds |
| --- | --- |
| 120,000 | 513 to 659 ms |
| 200,000 | 1.3 to 1.5 s |
| 300,000 | 15 to 43 s, with one election |

That is 72 MB of states a second, and the busiest leader's machine was sending 400 to 500 Mbit/s, which is all that its tunnel carries. It recovered in 35 s. In that overload a few
messages from its onset waited for up to 50 s while newer ones passed, since the carrier gives late messages one turn in four.

**That run failed its check, and the drill was wrong.** It said that 3,745 jobs never paid in their last epoch. The three that we looked up in the sink had paid on time. The drill copies the ledger up to the count that it finds at the start,
and looks again for 90 s. This copy of 28 million payments took longer than that, so it never looked again. It now makes one more pass.

#### 300,000 a minute

These runs had the sizes of `full-size`, and the first three had the same machines. Each had 50 s at 30,000 a minute, 20 or 30 s at each middle rate, 60 s at 300,000, and no violation. Cells are p99 in ms.

| Build | 30,000 | 120,000 | 200,000 | 300,000 | 400,000 | At 300,000: the verdict; the sink |
| --- | --- | --- | --- | --- | --- | --- |
| 92aa9845 | 372 | 381 | 402 | **660** | | 383; 626 |
| 0e54a005, with certificates checked on several threads | 369 | 375 | 424 | **526** | 585 | 429; 281 |
| The same with zones' leaders spread, as in 99886213 | 367 | 380 | 407 | 464 | 488 | 390; 273 |
| 02210bc4, on 19 other machines | 364 | 374 | 382 | 399 | 428 | 364; 263 |

Other work landed between the rows, so the gains are not ours alone. But a reply says where its move's time went, and each change moved the part that it aimed at.

- **The sink's decoder** took 0.76 of a core on average, 87% of it for signatures, so every burst saturated it. An entry with eight certificates or more now has each zone's checked on a thread of its own.
  A drain has one or two zones' certificates, often repeated, which is why they are divided by zone. Checking them as they are proposed would spare only the leader, and was not built.
- **Leaders piled up.** The machine that started first led six of its eight zones. Its threads waited for a core longer than they ran, while its two neighbours were a third to a half busy. The rule that
  spreads shards' leaders now covers every site. It costs a handover some 20 s after a favoured replica starts, and does nothing where sites share no machine. Three of those new leaders were slow to hear
  a zone in the general start, and handed the lead back.

### Narrow links

One drain of the mix crossed a link of 90 ms, alone and then beside one CUBIC flow between the same two sites' machines. The drain's share counts only the states' bytes, over its whole time.

| Mbit/s | Build | Drain alone | Drain beside TCP | TCP |
| --- | --- | --- | --- | --- |
| 2 | f188fa38 | 74% | 33% | 51% |
| 10 | f188fa38 | 72% | 33% | 58% |
| 100 | f188fa38 | **54%** | 57% | 22%, and 7% by the end |
| 100 | 0e54a005 | 80% | 51% | 40%, and 21% in its worst second |

In the first three rows the sender, its worker, the sink and the drill shared 4 cores, which were 85% busy at 100 Mbit/s. In the last each replica had 8. The carrier had changed too, so which of the two mended it is not known.

### The soak again

514d3425 ran for 30 minutes with the mix: 50,001 jobs, 500 moves and 5,000 payments a second. There were 33 faults, from the fifth minute to the 24th: leaders killed, paused and slowed, four rolling restarts of a site, two
emptied disks, harm to each worker, power lost by two replicas and by the whole sink, a cut of 30 s and a one-way cut. Links lost 1% from the 14th minute to the 19th. No process of z02 was restarted.
Of 899,719 moves, 895,235 were done, and the rest were refused because the job was still in a move that a fault held up, or was already there. The 9,407,000 payments had no violation.

| Minute | 4 | 12 | 22 | 26 | 30 |
| --- | --- | --- | --- | --- | --- |
| Zones' replicas, resident MiB | 287 to 311 | 283 to 327 | 283 to 331 | 291 to 328 | 292 to 322 |
| The sink's replicas | 334 to 358 | 392 to 411 | 379 to 389 | 385 to 398 | 386 to 403 |
| The worker that was never restarted | 510 | 534 | 563 | 564 | 567 |
| Any replica's file descriptors | 158 to 169 | 164 to 171 | 163 to 181 | 167 to 180 | 165 to 189 |

p99 was 394 to 419 ms in each half minute before the faults, and 391 to 404 in the last six minutes. No replica passed 477 MiB in a zone, or 579 at the sink, whose memory no longer creeps.
The descriptors that were added are RocksDB's tables, of which at most 512 stay open: four replicas that we listed had 26 or 27 sockets each, whatever their age.

Leaders that were stopped for 300 ms in 330 were replaced three times, and moves were under 500 ms again after 3.0, 2.0 and 2.0 s. **After the cut, new moves took over 500 ms for 9 s,** where 2 are wanted. The median recovered in 4 s,
and the rest were big states, which waited their turn behind those that had gathered in the cut.

### The last build

02210bc4, on the same 16 machines, with a new federation for each run: three minutes from cold, of about 90,000 moves. Every move was done, with no violation. Loss is each way, on all six links.
The bytes are all the UDP that the zones' leaders sent, with IP headers. The states average about 14.5 KB.

| Loss, kernel | Handoff p50 / p99 / p99.9, ms | Overhead p50 / p99 | KB on the wire a move | Payments' mean lateness, ms |
| --- | --- | --- | --- | --- |
| None, CUBIC | 259 / 386 / 414 | 22 / 55 | 21.9 | 128 |
| 1%, CUBIC | 258 / 386 / 408 | 23 / 53 | 23.1 | 174 |
| 1%, BBR | 263 / 393 / 470 | 25 / 68 | 22.7 | 132 |
| 3%, CUBIC | 265 / 393 / 434 | | 25.7 | 133 |
| 0.2.0 (4e60af7), none, CUBIC, on the first row's traffic | 269 / 414 / 904 | | | |

Jobs made 3,000 payments a second, and none was a second late at any loss. The targets for overhead, 25 ms without loss and 50 with it, are missed: the median is already 22. Losses came singly, since these links cannot make bursts.

0.2.0's run went on with faults. A zone's leader and the sink's were killed, and moves paused for 0.9 s each time. A leader that was stopped for 200 ms in 250 kept leading, and moves were late for all of its 20 s.

**Thirty lone states of 1 MiB** crossed 340 ms at 1% loss, from cold. The first took 585 ms, the median 489 and the p90 about 520. That meets the floor of 600, and misses the target of 450.

**After a cut of 30 s** at 1% loss, with the mix at peak, the median new move was under 500 ms again after about 4 s, and **the last after 12 s**. Two are wanted. About 8,000 moves had gathered, with over 100 MB of states.
Signing took up to 3.6 s meanwhile, and big states waited unsealed for up to 14 s. Followers sign what they have stored, so we suspect the copying of that backlog to them, through the leader's tunnel. That is not shown.

**The outside check** passed twice on these machines, at 02210bc4 and shortly before, with `--rate 100 --jobs 1500 --seconds 130`. Links lost 1%. A zone's leader and the sink's were slowed, a zone lost power, another was cut off
for 15 s, and at the end all 12 replicas lost power. In the last run a worker did too. Each had about 15,000 moves and 60 drains, and the slowest transfer took 16 s.

### 200 zones did not start

02210bc4 ran 800 processes on the 15 machines of 8 cores, 53 on each, with the manual's flags for a crowded machine. Six of the 15 links between groups of machines lost 1%. Three minutes after the start, with no job yet, z01 heard 63 of
199 zones and the drill gave up. Every zone's machine was saturated, and sent 30,000 to 75,000 small packets a second. One held 3,300 TCP connections, since links were falling back to gRPC. [Earlier](#200-zones), over TCP, 38 on a machine were ready in 61 s.

A silent peer is probed ten times a second, so we guessed that slow peers drew the probes that made them slower. We tried spacing them by the silence, up to 5 s, in one run. After three minutes z01 heard 198 zones, but z77 only 39, and the machines were
still saturated, at 30,000 to 43,000 packets a second. **It was not kept:** it was no cure, and it would delay noticing a heal.

The profile of the first run pointed elsewhere: the UDP threads were mostly sending shards, not probes. In the second, sockets dropped up to 62,000 packets on a machine, and many links had learned a loss of 2 to 9%. So the next suspects are parity for losses that the start
itself caused, and the standby streams, which need a connection between almost every pair of replicas. Starting the zones a few at a time, and giving each more of a machine, were not tried.

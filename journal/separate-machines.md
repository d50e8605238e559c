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
was set with them; the three were not measured apart. The table is in `docs/deploying.md`. Its default rows are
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

These were added to the defaults of the time, which had the serial collector. Full size has not been
run here with G1, which became the default in 7c81073.

## 200 zones

A whole federation of 200 zones has not been run: it is 800 processes, and no machines were to be had. These parts of
it were, on one machine. The sink's part is in [sink.md](sink.md#when-to-shard).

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
stand-ins' own handshakes. A new leader must shake hands with every zone, so a failover at 200 zones may well
miss 3 s for the zones that it hears from last. Dialling a zone only when a move needs it would remove both costs, but zones would then
learn of a policy or a dark link only when they tried to move a job. It is not built.

With 198 zones down, two live zones got to the end of a small drain, and each leader spent 0.47 of a core on dialling
the rest. That drill was stopped while it fetched its evidence, so it checked nothing.

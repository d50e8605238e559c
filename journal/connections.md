# One connection for a pair of processes

**Problem.** Forty zones at 30,000 moves a minute no longer fitted one 32-core machine. `full-size --jobs 200000` took 71 s to start and never settled, with 7 to 9 cores in
the UDP threads. [The first attempt](carrier.md#forty-zones-on-one-machine) had added a guess for each loop that it found, six in all, about whether a silent peer was slow or gone.

We counted first, from the code. Each stream had a connection: two lanes each way, two standbys and two followers' streams, 9,360 in all. Each search dialled three replicas and kept one, which makes about
19,000 handshakes, and two thirds of them fell due as moves began. Pings were 1,560 exchanges a second, three times the moves.

## The shape

| | Before | Now |
| --- | --- | --- |
| Connections between zones | 9,360 | About 4,500. The least is 3,900, but two leaders often dial at once |
| Who dials | Leaders and followers, by searching | Leaders. A follower hears from its own leader where the others are, and calls back on their connections |
| Finding a leader | Rounds of dials, and standbys for busy zones | Each replica holds a call until it leads |
| Bulk lane | A stream of its own | The same stream, since small messages overtake anyway. Only gRPC keeps two |
| A dial with no answer | A new handshake every 375 ms | The same first packets again, which the far end ignores if it has them |
| Slow or gone? | Six guesses | `QuicPeer.isUnreachable` allows a second dial and gRPC. Only a newer connection ends an old one |
| Idle pings a second | 1,560 | 312: eight for each leader, however many zones there are |

A ping is left out only while the last was answered and no call is late, and silence counts from the oldest unanswered call. So a cut of a route in use is noticed in 3 s, as before. On an idle route among 40 zones it takes up to 8 s, in which
the first moves can be sealed into it. Up to nine zones, nothing changes.

| Not built | Why |
| --- | --- |
| Standbys only on long links | An idle connection costs a probe every 20 s, and it would bring back a rule about who is busy |
| Every replica to every replica | 7,020 connections, which help only when both ends lose their leaders at once |
| Resumed handshakes | TLS and its certificate checks were 15% of the UDP threads at a start |
| The UDP socket on the replica's loop | It would save two wake-ups a message, but a loop that stalls overflows a default socket buffer. Workers' streams did move to the UDP thread |

## What each step gave

One run each of `full-size --jobs 200000`, on 32 cores of which other work took up to 13.

| Added in turn | Start | What the counts showed |
| --- | --- | --- |
| Shared connections, with a second dial after 1 s of silence and gRPC after 2 | 83 s, and did not settle | 71,000 packets a second and 1,000 TCP dials. We had thought the handshakes were the load |
| Fewer packets for a message, fewer pings, the first datagrams saved, and 4 s | Not in 75 s | 17,000 probes a second for 100 reports, and then 53,000 TCP dials |
| Dials and probes take turns by the thread's lag. 8 s, and one TCP dial an address in 5 s. The drill's processes yield to its proxies | 27 s, with 41 leaders | 12,700 packets a second at peak, and 3.5 cores in the UDP threads |
| The same, with eight sockets a port and fewer free cores | Not in 70 s | 27,000 packets a second |
| Nothing more is sent as peers get slower | 35 s, with 47 leaders | At most 1,500 probes a second |

**The first datagrams.** With no loss set, ten zones sent each small message 6 to 10 times. The server's handshake ended only when its whole read did, and until then QUIC dropped the datagrams behind it. So every
connection began with a burst of losses, and the process learned that its links were bursty. Ending the read after each handshake packet took 10,000 packets a second to 4,000.

**Load that grows with delay** was the real fault, each time. Once answers took 700 ms, each stream asked two followers, prodded its leader and pinged every second, and each of those drew ten probes: twenty times the
exchanges, at five times the packets. Now a process asks followers five times a second in all, never pings twice, and spaces its probes by how long it has waited.

**Timers.** A timer that was early used to be left to fire, which cost 1,900 wake-ups a second. Setting it again leaves 400 to 750.

**The price,** since [lowered](overflows.md#blocked-udp). Where UDP has worked and is then blocked, gRPC takes over after about 9 s, where it took a few. A restarted replica of the sink was dialled again as late, if its callers saw no close, until it [sent notices](bugs/restarted-leader-hands-over.md).

## All forty leaders at once

Moves paused for 1.2 to 3.5 s in each zone. The slowest single move took 14 s, between two new leaders that were late in each other's line of 78 dials. A zone's other dials now leave that line once its leader is found.
When the 40 came back, 26 leaders handed over: each was busy with 39 handshakes while its idle followers heard the callers. A follower now opens eight streams at a time, and nobody asks followers before it has dialled their leader.

## Results

At f73d875e or just before it, one run each. The 40-zone runs shared their 32 cores with other work.

| | 0.2.0 | Before | Now | Floor |
| --- | --- | --- | --- | --- |
| `full-size --jobs 200000 --seconds 20`: start | 25 s | 71 s | 30 s | |
| Handoff, p50 and p99 | 204 and 468 ms | Did not settle | 196 and 383 ms | 500 ms |
| CPU for a move, from the threads' counters over 8 s | 42 ms | Saturated | 36 ms | **22 ms, missed** |
| Of which the UDP threads | | 14 to 18 ms | 7.7 ms | **3 ms, missed** |
| Forty zones of five replicas start in | Never | Not run | 56 s, with 57 leaders | |

Three zones at 1% loss and 6,000 moves a minute paused for 100 to 457 ms when a leader was killed, 866 when it was stopped, and 1,310 to 1,360 when it was cut off from other sites.

**What is left.** A move is about eight messages between sites, and each wakes a UDP thread at both ends. A wake-up costs 340 µs in a process that runs only quickly compiled code, from cold caches. Its profile is flat: 15% in the kernel,
8% in QUIC itself, and the rest in Netty's layers and ours. So the floor needs fewer messages or fewer threads. The zones' loops take 17 ms of the 36, for the same reason.

## The real full size

`uneven --seconds 30` has 2 million jobs, the mix of sizes and bursts, and starts cold. The first run collapsed, and had not settled two minutes after its last move. The drill's gates lost 2 million packets: each took threads in turn
for TCP and UDP, so four of eight carried every packet. The sink's leader, which every zone waits for, was as starved as any of the 160 others. With 16 threads for packets and the sink not under `nice` (3eb4f820), it started in 34 s, settled
1.4 s after its last move and left 50 GiB free. **But p99 was 5.1 s,** with a p50 of 304 ms and 46 ms of CPU a move, of which the UDP threads took 11. The first run also shows that a bottleneck which drops packets still feeds itself: 70,000 packets a second went on after the moves had ended.

## One place that dials

`LeaderStream` drove three finders: a search over gRPC, and a class of standbys for each carrier. Now `LeaderFinder` makes every call, and both carriers use one `Standbys`. The stream keeps only the call that was accepted.

One rule replaced two. A standby's call is made at once if the stream wants a leader, and otherwise 1 to 3 s after the last. It is never made twice in 300 ms.

The code is no shorter. We did not replace the search over gRPC with held calls, for two reasons. A TCP connection that a cut has caught sits out its backoff, so fresh dials must overlap it. And a command needs a follower's refusal to say why it has no leader.

`RollingUpgradeIT` then ran three times on two starved cores, and broke its bound of 2 s twice, with 3.8 and 2.5 s. Both times, every process but at most one ran 0.3.1. The third run printed each late payment. Its longest stall came about 15 s into the last step of taking back, which ends with 0.3.1's `audit`, while the fair clock ran at a fifth of its speed. So we suspect the machine, but did not run the old dialer beside it.

# Sending a state ahead of its Seal

**Problem.** A drained job is stopped while its state crosses. So the link must be full and have no queue, and no lost packet may cost a round trip.
That [caps](filling-the-link.md) the share near 87%, and the stop near 100 ms over the links' delay. The target is 90% and 50 ms.

Live migration of virtual machines copies first and stops last. Here the copy must also be unreadable, since a state may cross a border only with its Seal. So it goes as ciphertext, and the Seal brings the key.
Four questions came first.

## 1. Can TCP carry it?

**Only with BBR, which a process cannot count on, and only if something else paces it.**

[`tcp-path.cc`](../lab/benchmarks/tcp-path.cc) sends the kernel's own TCP through two TUN devices, since this kernel has no netem. One uplink with a queue of 100 ms feeds four routes of 20, 80, 160 and 340 ms, and packets are lost both ways.
Each row is one run of 8 to 16 s, after 4 to 6 s of warm-up. TCP's headers leave at most 96.5%.

| 1 Gbit/s, 1% loss | Connections a route | Share, % | Queue at the uplink, p50; p99, ms |
| --- | --- | --- | --- |
| CUBIC | 1 | **0.9** | 0; 0 |
| CUBIC | 8 | 7.3 | 0; 0 |
| CUBIC | 64 | 59.8, of which 5.1 on the longest route | 0; 1 |
| BBR | 1 | 68.5, of which 3.3 on the longest route | 1; 9 |
| BBR | 8 | 94.7 | **85; 100,** and 8% of packets overflow |
| BBR, paced at 90% | 8 | 90.1 | 0.3; 2.0 |
| **BBR, paced at 93%** | 8 | **93.1** | **0.4; 2.4** |
| BBR, paced at 96% | 8 | 95.5 | 44; 56 |
| BBR, paced at 92%, with every route at 340 ms | 16 | 92.0 | 0.3; 3.0 |

- With no loss and no pace, CUBIC filled 96.5% and BBR 95.0%, and both kept the queue over 80 ms. A sick uplink of 150 Mbit/s with 3% loss filled 90.3% when paced, with a queue of 12 ms at p99.
- **A process may choose only what `net.ipv4.tcp_allowed_congestion_control` lists.** Unless an administrator changes it, that is Reno and the kernel's default. This kernel's default is BBR, and the user `nobody` got `EPERM` for CUBIC. Where the default is CUBIC, the same goes for BBR.
- One connection is too few even with BBR. On the longest route it carried 33 Mbit/s, probably since the default send buffer of 4 MiB must hold about three round trips when packets are lost.
- **The pace is the hard part.** The rows above were told the rate. The first two estimates below take the least queue that `TCP_INFO` shows for any connection. The others time datagrams to the nearest peer, and have the kernel pace each connection, by `SO_MAX_PACING_RATE`. Those ran on a machine with a load of about 50.

| Estimate | Share, %, and the queue's p99, ms | With no loss | Sick | All at 340 ms, 16 connections |
| --- | --- | --- | --- | --- |
| [Slow down by how fast the queue grows](patches/tcp-pace-by-queue-growth.patch) | 69.7; 95 | 49.1; 100 | 44.5; 100 | 67.6; 100 |
| [Go just under what was delivered while it stood](patches/tcp-pace-by-delivered.patch) | 94.1; 27 | 76.7; 100 | 38.8; 75 | 93.0; 84 |
| **97.5% of the bytes between two queued datagrams, over the time between their arrivals** | 94.3; 37 | 94.9; 89 | 92.3; 27 | 81.2; 100 |
| The same at 95%, rising half as fast | 42.3; 2 | 39.6; 3 | 73.3; 5 | 23.5; 2 |

None is fit to ship. The third fills the link, and is the one in `tcp-path.cc`, but it keeps a queue. The fourth probably took an early stall for a queue, and rose too slowly after it.
For the first two we suspect that BBR sends what waits in a socket at its own pace, so ours acts late, and that the smoothed round trip reports a queue long after it has gone.

**So the protocol does not depend on its carrier.** States go ahead on the [coded link](carrier.md), which needs nothing of the kernel, has a pace that works, and already has a class of messages that yield to all others.
TCP is what 10 Gbit/s needs, since one UDP thread ends near 1 Gbit/s. It can be a second carrier for the same calls, where the kernel allows BBR.

## 2. Does the drill's proxy give TCP real loss and queues?

**No.** It [ends each connection itself](fault-proxies.md#what-it-hides), delays the bytes, and stops reading once 2 ms of the cap is booked. So TCP meets no loss, no slow start and no queue, and CUBIC would fill the link where it really fills 0.9%.
A drill is honest only with UDP. A TCP carrier must be measured through `tcp-path.cc`'s devices, or on separate machines.

## 3. How is the ciphertext used without writing it again?

**It stays as it is, and the job's row gets the key.** A large state already [stays where the log has it](state-store.md), and a stay can already take over a state that was stored under another number, as a standby's copy is.
Whoever reads the state decrypts it. The job's next checkpoint replaces both.

- The cipher is AES-256-CTR, so the ciphertext is as long as the state. It needs no tag: each replica decrypts it as it applies the Admit, and compares the hash with the Seal's (R9). That check cannot be done before the Stop, since it needs the key.
- A key made from the job's salt would need no room in the row. But a zone that once refused the job has seen the salt, and could read every later copy. The model shows that as `FreshKey`.
- A standby's `CopyRow` does not fit a copy that waits. There is one for each job, so this would displace the standby's. It names the job, and it has the salt. Only its store and the log's pieces are shared.

## 4. What happens to a copy that waits?

**Nothing, until it is erased.** The receiver is told of no event. A copy names no job, so it can conflict with none, and it is erased 30 s after its logged date unless an Admit has claimed it.

| Event | What follows |
| --- | --- |
| The drain is cancelled or paused, or the sender's policy is tightened | The sender judges the job again before it stops it. No key leaves without a Seal |
| The receiver's policy is tightened | It stores no more ciphertext. It aborts the Seal, and logs no key |
| The sender's leader changes, or the sender is restored or destroyed | The keys were only in that leader's memory. A new leader reclaims what was sealed |
| The receiver's leader changes | The copy is in the log, so the Seal still finds it |
| The receiver is restored | A copy that is lost is asked for. One that comes back is past its date |
| A takeover | The standby's reclaim has no key, so it gets an Abort. A standby's own copy is never touched |
| An instruction comes for a live job | The inbox is at the sink, under a key made from the salt, so the salt goes only with the Seal. If the job wakes and pays, its Seal goes with the new state, and with no key |

## The model

[`ahead.cc`](../lab/models/ahead.cc) has 16 rules, and breaks a promise without each one. With all of them it holds for two copies, two Seals and two faults, in 2.5 million states.
It has one job and one receiver, and no sink: a verdict is final. A takeover appears only as a reclaim by a third party, and an instruction only as a step that may come at any moment.

Two rules are not in the first design:

- **The key goes only if the Seal names the copy's state.** Otherwise the receiver reads an earlier state that no Seal sent.
- **Replicas look for the copy again as they apply the Admit.** Its erasure may have entered the log since the leader looked.

One rule of the first design was dropped: that copies count against the receiver's room. Room is workers' memory, and a copy is on disk. Leftovers would make a zone look full for 30 s, and a drain would then leave jobs behind.
The sender counts them, as it does jobs on their way.

## What was built

[The rules](../docs/protocol.md#states-that-go-ahead) are A1 to A6. These choices differ from the first design.

| Choice | Why |
| --- | --- |
| The state comes from the worker, by a new order, `Peek` | The stored state may be 100 steps old. Sending that would make every drained job replay |
| A worker gives no state if the job is due within twice the time that one takes to be stored | With a payment a minute and half a second on the way, 1% of states would be stale, and they alone would be the p99 |
| A job that has paid all the same is sealed with its new state | The receiver could replay the step, and that would spare the bytes. But a job whose replay is faulty would then fail in a drain, and today it does not. Not built |
| The sender keeps the state off the heap until the verdict, as R18 does | The ciphertext is then only a hint, and a missing one costs no Abort. It takes the rate times two round trips of memory |
| Only drains with no pace send ahead, so evictions do not | Under a pace no job waits for the link, and a handoff counts from its slot. One more round trip would take that past 500 ms on long links |
| Only states of over 8 KiB | The rest are 70% of the jobs and 4% of the bytes, and a Peek costs the state thread as much for any size |
| The window is the lesser of a delay-based one and the link's rate times the round trip plus 300 ms | With the first alone, a simulated link of 340 ms had a queue of 780 ms after 3 s |

Hashing and encrypting run on the helper thread, and the replicas' check on the thread that reads ahead. The sender's state thread still copies each state off the heap, and its loop still carries the workers' TLS.

### Beside the old path

One cluster of three zones drains groups of 10,000 jobs in the mix, 172 MB each, by the two paths in turn. The uplink has 200 Mbit/s, which is what five cores can fill. The receivers are 80 and 340 ms away, and each link loses 1%.
Each job pays once a minute, and a step rewrites 2% of its state. 200 other moves leave the zone during each drain. The old path has R18. A switch by label, which is not in the tree, chose the path. Every promise held.

Each cell has six drains, three from each of two clusters. Times are in ms over the floor.

| | Stop first | Send ahead |
| --- | --- | --- |
| Stop, p50 at 16 to 256 KiB | 74 to 93 | **17 to 39** |
| Stop, worst p99 of those sizes | 186, 281, 193; 288, 186, 304 | **83, 78, 78; 77, 218, 85** |
| Stop, longest at 4 MiB | 195 to 240 | **−113 to −80,** since the floor counts a crossing |
| Stop, p99 at 256 B | 129, 214, 154; 137, 138, 170 | 132, 109, 124; 110, **529,** 110 |
| Other moves, p99 | 102, 87, 65; 74, 66, 71 | 85, 132, 79; 75, 83, 77 |
| Share of the uplink, % | 78.5 to 80.1 | 75.6 to 77.0 |
| Bytes on the wire for a byte of state | 1.18 | 1.17 to 1.18 |
| The sender's UDP thread, ns a byte, second cluster | 21 | 20 to 21 |
| Its loop, likewise | 14 to 15 | 11 to 12 |

- The share is lower because a drain ends one round trip later, which is 0.35 s of these 9. The wire carries the same bytes.
- **Small states gain little, and miss the target of 50 ms.** They still cross after their Stop, in runs of up to 256 KiB. A run is 2.5% of its size class here, so one that needs a second round trip sets the p99. In the second cluster that happened in two drains of three.
- The CPU of all processes was 160 to 231 ns a byte, and bytes written 5.0 to 7.4. Both fell from drain to drain with the payments of the jobs that were left, and show no difference between the paths.
- **So this shortens stops, and does not make a drain faster.** The bytes still pass the one UDP thread.

Two more clusters ran two drains by each path. One had clean links and groups of 7,000. The other had 100 Mbit/s and groups of 3,000 that pay every 5 s, so that many are about to pay. Its cores were nearly full.

| | Clean: stop first | Send ahead | Paying often: stop first | Send ahead |
| --- | --- | --- | --- | --- |
| Stop, worst p50 at 16 to 256 KiB | 87, 79 | 36, 24 | 156, 136 | 73, 61 |
| Stop, worst p99 of those sizes | 186, 476 | 72, 71 | 350, 336 | 270, 157 |
| Stop, worst p99 up to 2 KiB | 150, 189 | **512,** 110 | 336, 755 | 203, 261 |
| Share, % | 77.8, 79.0 | 76.6, 76.0 | 69.1, 70.0 | 65.5, 70.0 |
| CPU of all processes, payments included, ns a byte | 262, 189 | 205, 188 | 474, 325 | 436, 348 |
| Bytes written for a byte, likewise | 5.1, 5.7 | 5.5, 5.2 | 8.0, 7.0 | 6.8, 6.6 |

A run of small states needed a second round trip on the clean links too, so the cause is probably the uplink's queue, which overflows when the pace tries a higher rate.
We gave such runs the parity of urgent messages, on the transport's simulated wires. That took the late ones from 6 in 458 to 4, for half a point of the share, and was dropped.

### At full size

One run drained the million jobs and 17 GB on 19 machines, in 169 s. The run before it, without sending ahead, took 213 s, but this one's leader had a faster machine, so that is no gain of this design.
Large states stopped for 52 ms over at the median and 196 at p99, and small ones for 85 and 280. Before, all sizes together had 87 and 204. Other moves had a p99 of 215 ms over. **So the p99 was no better, and small states and other moves miss their floors.** The link was 96% full. The TCP prototype was not run there.

That run also found a fault. The four receivers got 453,000, 369,000, 91,000 and 87,000 jobs. A drain evens out bytes, and the far zones were behind with large states, so they got nearly all the small ones. `Spread` now evens out the two sizes apart. Only the simulator has tried that.

## What is left

That list was written before [the TCP carrier](tcp-carrier.md), which did items 1, 3 and 6, and most of 4.

1. **A carrier over TCP.** [A prototype](patches/ahead-over-tcp.patch) sent the same calls over 16 gRPC connections to each zone, and had to be told its rate.
2. **Small states.** They now set a drain's p99. Size their runs by time, about 3 ms of the link, and stop the pace's overflows.
3. **Limits that follow the rate.** These are still constants, and enough for about 1 Gbit/s: 128 MiB of states at the sender, a window of 64 MiB for each route, 6 MiB of Peeks, and 64 MiB of ciphertext in each replica's memory. Past the last, a replica reads and checks on its state thread.
4. **The last bytes on the sender's busy threads:** the copy off the heap, the read of a stored state, and the workers' TLS.
5. **90% may be out of reach even then.** At 7,000 jobs a second, Seals to receivers and the sink take about 45 Mbit/s, and payments up to 25. With TCP's headers and 1% loss, states would fill about 88% (computed).
6. The Node.js worker answers no Peeks. No test has searched a real disk for a leftover ciphertext after its erasure, and no drill has killed a process while states went ahead.

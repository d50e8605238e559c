# Sending a state ahead of its Seal

**Problem.** A drained job is stopped while its state crosses. So the link must be full and have no queue, and no lost packet may cost a round trip.
That [caps](filling-the-link.md) the share near 87%, and the stop near 100 ms over the links' delay. The target is 90% and 50 ms.

Live migration of virtual machines copies first and stops last. Here the copy must also be unreadable, since a state may cross a border only with its Seal. So it goes as ciphertext, and the Seal brings the key.
Four questions came first.

## 1. Can TCP carry it?

**Only with BBR, which a process cannot count on, and only if something else paces it.**

[`tcp-path.cc`](../lab/benchmarks/tcp-path.cc) sends the kernel's own TCP through two TUN devices, since this kernel has no netem. One uplink with a queue of 100 ms feeds four routes of 20, 80, 160 and 340 ms, and packets are lost both ways.
Each row is one run of 8 to 16 s, after 4 s of warm-up. TCP's headers leave at most 96.5%.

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
- **The pace is the hard part.** The rows above were told the rate. We tried two estimates from `TCP_INFO`, each with the least queue that any connection meets:

| Estimate | Share, %, and the queue's p99, ms | With no loss | Sick | All at 340 ms, 16 connections |
| --- | --- | --- | --- | --- |
| Slow down by how fast the queue grows | 69.7; 95 | 49.1; 100 | 44.5; 100 | 67.6; 100 |
| Go just under what was delivered while it stood | 94.1; 27 | 76.7; 100 | 38.8; 75 | 93.0; 84 |

Neither is fit to ship. We suspect that BBR sends what waits in a socket at its own pace, so ours acts late, and that the smoothed round trip reports a queue long after it has gone.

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

# A second carrier, over TCP

**Problem.** [States that go ahead](send-ahead.md) crossed on the coded link, whose one thread costs the sender 7 to 13 ns a byte. So a million jobs with 17 GB took [280 s with no cap](where-the-time-goes.md#at-the-limits) on the uplink. The floor is 70 s.

**Result.** With TCP that drain took 65 s. Through 1 Gbit/s TCP fills little more than UDP can, and spares the thread that also carries Seals and payments.

## TCP, or more UDP threads

| | Several UDP threads (computed) | TCP (measured) |
| --- | --- | --- |
| The sender's CPU, ns a byte | 7 to 13, as today | 0.8 on loopback, 1.3 on separate machines, and 2.7 through a device that takes packets one by one |
| The receiver's | 12 to 13, with its other traffic | 0.9 to 1.4 |
| Threads for 2 Gbit/s; for 10 | 2 or 3 at the sender; 9 to 16, and as many among the receivers | One at each end; one or two, and only one is built |
| A drain to one zone | Needs several QUIC connections to one peer, and their order | The same as to four |
| The uplink's clock | Must be shared between threads, packet by packet | Stays on one thread, and gives a turn each millisecond |
| Where the kernel has only CUBIC | The same | UDP carries most, as before |

More threads would spend 20 to 26 of the 50 ns that a byte may cost, so they were not built. They would win only on lossy links whose operators cannot allow BBR.

## The design

The rules are in [the manual](../docs/protocol.md#states-over-tcp), and the code is [`TcpRoute`](../transport/src/main/java/custody/transport/tcp/TcpRoute.java).

| Choice | Why |
| --- | --- |
| TCP has no pace of its own. It asks the coded link for turns | [Four estimates](send-ahead.md#1-can-tcp-carry-it) for TCP alone had failed. The link already times its datagrams, and [its clock](one-clock.md) puts stopped jobs first |
| Nothing asks which congestion control a socket has | CUBIC is fast on a clean link, and BBR is slow behind a firewall. A message takes a socket that has room. If the clock has given [20 ms of turns](one-clock.md#short-of-cpu), and at least four, that no socket could use, it goes in datagrams |
| A late socket is closed, and its messages are sent again | "Whichever has room" is not enough. An empty socket always has room, and CUBIC would then take 80 s over 4 MiB on the longest route (computed). A batch may arrive twice, which the protocol already allows |
| Sockets are added only when each has delivered | Or a route with CUBIC would begin 64 messages before the first was late |
| A whole message takes one socket | Slices on many sockets would need putting together, and one stalled socket would hold up every message |
| Bare TLS, and not the [prototype's](patches/ahead-over-tcp.patch) gRPC streams | gRPC writes a whole message at once, and its server runs on the replica's loop. A bare socket is paced in slices of 16 to 64 KiB, and moves to another thread after its handshake. Its call still passes the same guards and services |
| The drain's window counts TCP's usual transit as the route's delay | Each loss costs a round trip, so a batch takes 0.8 to 1.2 s on a route of 340 ms. The window would take that for a queue |
| Limits are shares of the heap's limit, and not of the rate | The window already follows the rate. The constants only guarded the memory |

## Through real packets

[`bulk-path`](../lab/benchmarks/bulk-path) sends messages of 500 KB through one uplink with a queue, to routes of 20, 80, 160 and 340 ms. Packets have up to 1,500 bytes, and 1% are lost each way. Each route also carries 100 small messages a second.
Each figure is 10 s after 10 s of warm-up, on five cores of a machine with a load of 130 to 150. The first two rows were run in turn.

| 1 Gbit/s | Mbit/s of messages | The UDP thread; TCP's, ns a byte | The queue's p99 in the worst second, ms | Small messages' p99 over their least, ms |
| --- | --- | --- | --- | --- |
| UDP alone | 876, 872, 857 | 7.1 to 7.4; 0 | 25, 44, 27 | 33, 41, 45 |
| **With BBR** | **882, 889, 910** | **2.5 to 2.8; 2.6 to 3.1** | 17, 26, 19 | 31, 23, 19 |
| With CUBIC, which carried a fifth | 869 | 6.3; 0.8 | 37 | 38 |
| With TCP blocked | 871 | 7.2; 0.1 | 22 | 23 |
| 150 Mbit/s and 3% loss: UDP alone | 111 | 27.5; 0 | 15 | 15 |
| The same with BBR | 112 | 13.0; 5.7 | 27 | 26 |

- Either carrier took 5 to 6 s to fill the uplink from a cold start.
- With CUBIC the nearest route got 130 Mbit/s of its 220. The others took the rest.
- Spare turns first went round by request. A route that asked for 16 KiB at a time then got 12 Mbit/s of its 94, beside routes that sent whole messages in datagrams. They now go by bytes.

## On separate machines

These questions were written first. One machine cannot answer them: its replicas share five cores and one disk, and its proxy ends each TCP connection.

1. With real packets, 1% loss and a disk for each replica, does the million-job zone drain within the floor of 70 s?
2. Which thread limits it then, and what does a byte cost?
3. Through 1 Gbit/s, which both carriers can fill, does TCP lengthen stops or other moves? And does a drain go on if TCP is blocked half way?

There was one run for the first two and one for the third, by [the usual method](where-the-time-goes.md#the-method). Both kept every promise.
**These links flatter TCP:** they take segments of 60 KB, so it met a fortieth as many packets and losses as it would elsewhere. With 1,500 bytes their tunnel would be the limit. The kernel had BBR.

| No cap | [9e40831e](time-tables/no-cap-9e40831e.md) | [8ebfd4d8](time-tables/no-cap-8ebfd4d8.md) | Floor |
| --- | --- | --- | --- |
| Time, s | 280 | **65** | 70 |
| States, Mbit/s | 490 | 2,103 | |
| The sending leader's CPU, ns a byte | 45 | 14.5 | |
| All processes', with payments and other moves | | **123,** of which about 42 was there before the drain | 50 |
| A job's stop, p50 / p99, ms over | | 174 / **772** | 200 |
| Other moves' p99, ms over | | **538** | 150 |
| The latest payment, s | | **1.8** | 1 |

Much else changed between those commits, and the machines were others. So that is not the carrier's own gain.

- **No thread of Custody was over 50% busy.** The sender's tunnel was at 67%, and dropped 2,382 packets. The busy threads of both ends waited for a core for a fifth of the time.
- **At that speed stops and other moves miss their floors by far.** A Seal's crossing took two to five round trips more at p99, so the tunnel's drops probably defeated its parity. It was not traced. The window also allows 150 ms of queue at a receiver's log, which Admits share.
- Of the 123 ns, collectors took 33, TLS and the loops 26, the log and rows 25, and both carriers 11. The heap's flags have changed since.

In [the second run](time-tables/tcp-then-udp.md) the host withheld 19% of the sending leader's machine, and up to 28% of a receiver's. States left at 674 and 786 Mbit/s by TCP, and at about 410 by UDP on the same machines, once TCP was blocked.
Stops had a p99 of 578 to 724 ms by TCP, and of 328 to 661 by UDP. That run is too noisy, and its rates too unlike, to say whether TCP lengthens them.

It also found that **the drain blamed its receivers throughout,** even while its own UDP thread was the limit. It compared the window with the link's estimated rate, which is too high when the uplink has never been full. It now asks the carrier whether anything waits there.

## The bytes on the other threads

| Change | Gain |
| --- | --- |
| **AWS-LC's AES in place of the JDK's** | A JVM that never optimizes, as on one or two cores, spent over half of a drain's CPU in the JDK's AES. So would any cold one at first. Encrypting now takes about 0.1 ns a byte with any compiler, and 0.3 with its copy. AWS-LC offers no CTR, so [`StateCipher`](../lineage/src/main/java/custody/lineage/StateCipher.java) takes GCM's keystream |
| Reading a stored state, hashing, encrypting and the copy off the heap run on three threads of their own | They take 1.3 ns a byte. Seals no longer wait behind them on the helper thread, and the state thread waits for no disk. Not timed apart |

One profile of a drain of large states on one machine gave these, in ns a byte. The bytes in its window are estimated.

| The sender's loop | Its state thread | Its TCP thread | The receiver's loop | Its decoder | A follower's loop |
| --- | --- | --- | --- | --- | --- |
| 1.8 | 0.5 | 0.8 | 3.0 | 1.6 | 1.2 |

So one receiver's loop is full near 2.7 Gbit/s, and the sender's near 4.4. Both mostly do TLS inside their site: to followers and with workers. **Those sockets are still on the loop.** Moving them would cost each lone move two wake-ups, and the floor does not need it. The target of 20 s does.

## The drill's proxy

It ends each connection, so the kernel's TCP meets no loss and no queue. [`BulkTcp`](../lab/drill/src/main/java/custody/drill/proxy/BulkTcp.java) now gives these sockets what BBR would meet. A drill still cannot show CUBIC, and gRPC's connections are relayed as before.

## Wrong guesses

- We thought that a profile with no TCP thread in it meant a slow machine. TCP had never connected: on lossy links the proxy sent it to its gRPC relay, and the drain fell back in silence. So the leader now logs which carrier it uses, and the drill's test reads that.
- We expected TCP to fill much more of 1 Gbit/s than UDP. Since states that go ahead carry little parity, it gains three points.
- A socket that had sent only its opening was never timed out, since the bytes that were read during its move to another thread had no end of read. A test found that by chance.

## What is left

1. Stops and other moves in a drain that is limited by CPU or by its receivers. Try a shorter queue in the window first.
2. Collectors. A receiver keeps each ciphertext on its heap until the Seal, and at most 64 MiB of them. Past that it reads them on its state thread.
3. TLS inside a site, off the loop.
4. Not tried: 39 receivers, one receiver at full size, and a real network card.

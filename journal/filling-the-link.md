# Filling the link

**Problem.** A drain filled 31 to 38% of a gigabit uplink ([the baseline](measuring-evacuations.md#the-baseline)). The floor is 70%. A job is stopped while its state crosses, so the link must also deliver 99% of messages with no second trip and no long queue.

`CarrierBenchmark` runs the transport alone through the drill's proxy. One process sends messages of 256 KiB and of 1.7 KB to four others, at round trips of 10, 120, 230 and 340 ms. Each route loses 1%. Times are over the round trip.
Every figure is a single run on a shared machine. Unless it says otherwise, all six processes had four cores, and began cold.

## Why it was a third

The transport alone gave 35 and 41% in two runs of 20 and 16 s, and we first took that for the whole cause. That was wrong: warm and on 20 cores it gave 71%.
So the old rule by itself lost about 14 points of a steady 87. The rest came of the windows above it, or of how it met a busy process. We did not separate those two.

- The rule cut its belief of the rate at each delay, held it, and rose only in calm. A busy machine always has delays. The two cold runs took 15 and 12 s to reach 60%.
- All routes shared 16 MiB in flight, in equal parts. A quarter of that at 340 ms is 94 Mbit/s.
- Each backlog had a fixed share of the pace, used or not, and the rule aimed at 92% of the link.

**The roofline.** A shard of 1,128 bytes takes about 1,214 on the wire, which is 93%. At 1% loss, 128 shards need six of parity. So messages can fill 88.7%, before seals and payments. [Large packets](#large-packets) later raised that to about 90.5%.

## The library's congestion control

The alternative sends the backlog on QUIC streams under quiche's own control. It is [kept as a patch](patches/backlog-on-quic-streams.patch) to the benchmark, and was not built into the product.

| Design | Share over 20 s | Big messages' p99 at 10 ms; at 340 ms | Small ones' p99 | Sender's CPU, ns a byte |
| --- | --- | --- | --- | --- |
| A stream for each route, BBR | 86%, and 91% once risen | 753; 7,781 ms | 62 to 73 ms | 5.7 |
| 200 streams for each route, BBR, a first window of 1,000 packets | 73% | 1,240; 9,078 | 525 to 657, with a lagging proxy | 5.3 |
| A stream for each route, CUBIC | 2% | 3,479; 7,532 | 8 | |
| BBR on the route of 340 ms alone | 13% | 1,219 | 66 | 13 |
| BBR, sick: 150 Mbit/s and 3% more loss in bursts of 5 | 79% | 13,875; 8,850 | 70 to 78 | 26 |
| Coded datagrams, the old rule | 35% | 892; 975 | 693 to 765, with a lagging proxy | 12.5 |
| The old rule, warm and on 20 cores | 71%, and 73% once risen | 97; 262 | 55 to 68 | 13.3 |
| **The new rule**, warm and on 20 cores | 81%, and 87% once risen | 75; 74 | 40 to 50 | 9.2 |

The last two rows had a better machine than the others, so compare their CPU and their small messages with care. On four disturbed cores an early form of the new rule gave 63% warm, and 23% cold, where the old rule had given 41%.

We expected BBR to collapse under loss. It fills the uplink better than we do, since it sends no parity. But at 1% nine in ten messages of 256 KiB lose a packet, so nearly every job waits for a resend.
The near route also took half of the link, and the far one got 38 Mbit/s. The streams' times include the wait in quiche's own buffer, which a careful sender could shorten. The resend would remain, and at 340 ms it alone misses the floor of 300.

So parity stays on backlogs, and costs about four points of the share.

## The rule

A link sends as fast as its datagrams have lately arrived, times a gain. When a shared link is full, the arrival rates of its senders add up to its capacity, however many they are. So no sender needs a belief of the link, a hold or a count of warnings.

- **With a queue,** the gain drains it in two feedback times. A false queue costs a few percent, where it had cost up to half.
- **With none,** the gain risks 4 ms of queue, and that doubles up to 80 ms. A far route therefore rises more slowly than a near one.
- **Delay is measured one way.** A drain's own queue would otherwise slow every zone that sends to the drained one.
- **A rate is for a link that sends alone.** Links that send at the same moment divide it. A link that has met no queue takes the rate that the process's links have shown together.

| First form | What happened, in simulation | Now |
| --- | --- | --- |
| Loss was learned unless a sample had 8 gaps more than twice the usual | The first flight's overflow was learned as 10% of usual loss, which then hid every later overflow. TCP kept under 1% | Nothing is learned from a paced sample with heavy loss |
| A queue that did not shrink was taken for a longer route | 39 slow links all took a full queue for their route, and 7% of small messages were late | Not while it overflows |
| A sender that found itself in a crowd multiplied its own arrival rate by the crowd | Its first flight says little, and 1 to 6% were late in a fan-in from 39 | It takes the receiver's whole intake, as the old rule did |
| Near routes rose faster than far ones | On real processes the route of 10 ms had 2.5 times the others' rate | Routes below the mean rise faster: 1.3 times, simulated |
| A message became late while it was half sent | Beside TCP the link had 21%, and whole messages 8% | Its clock restarts when it is begun |

Three changes came with the rule. None was measured by itself.

- A message's pieces share its risk. By arithmetic, up to 8% of the states of 4 MiB had needed a second trip.
- A backlog takes bursts to be longer than it sees them. In `sick-zone`, 1 to 2% of messages had needed a second trip.
- A fast backlog hands its packets to the kernel in rows, unless its losses come in bursts. System calls were 37% of the sender's UDP thread.

## What it gained

The table's last two rows ran in turn. The route of 340 ms went from 71 to 180 Mbit/s. The old rule started faster: 44 and 60% in the first two seconds, against 20 and 51%.
That is [fixed](bugs/late-start-of-a-drain.md). Seven runs since gave 38 to 46% in the first second, and 73 to 88% in the next.

Single moves among three zones, at 30,000 a minute with round trips of up to 340 ms and 3% loss, had a p99 of 374 ms. The floor is 400.

## Parity under bursts

`lossCostsTheMixNoRoundTrip` allows 1.8 wire bytes a byte at 1% loss in bursts of six, and seed 2 gave 1.88. A link took bursts to be longer than it saw them, since part of each falls on other links. It did so even when it sent alone.

| Wire bytes a byte, on seeds 1 to 16 | Range | Seeds over 1.8 |
| --- | --- | --- |
| 0.3.1 | 1.72 to 1.84 | At least 3 |
| Bursts are doubled only while links take turns | 1.74 to 1.86 | 10 |
| The same, and one long burst does not count as a rise in loss. Dropped | 1.70 to 1.89 | At least 5 |
| No margin at all on a link that sends alone. Dropped, since it failed `norOnAQuietLink` | 1.70 to 1.81 | At least 1 |
| **No margin on such a link's big pieces** | 1.64 to 1.81 | 1 |

The last row precedes a small change, which gave the margin back to rounds of up to eight shards. The bound is still tight, and so is that of `norOnAQuietLink`.

## The UDP thread

One thread codes, encrypts and sends all of a process's packets. In a real drain on separate machines it was 95% busy at 760 Mbit/s. So it, and not the link, was the limit.

A gigabit is 103,000 small packets a second, which leaves 9.7 µs for each. The table is one profile of the benchmark, with its warm-up. The last column is an estimate, for a native sender with no layers.

| Share of the thread, % | Sender, about 9 µs a packet | Each receiver, about 16 µs | What sending needs, µs |
| --- | --- | --- | --- |
| The kernel, with segmentation offload | 18 | 17 | 1 |
| AES-GCM | 4 | 3 | 0.2 |
| The rest of quiche | 12 | 8 | 0.5 |
| Reed-Solomon | 9, or 17 with a zone's compiler flags | 4 | 0.2 |
| Our link, its wiring and protobuf | 20 | 24 | 0.3 |
| Netty's pipelines and buffers | 32 | 35 | 0 |

So the roofline is near 2 µs, or 4 Gbit/s a core, and we are four times over it. A byte is copied five times on its way to the kernel, but that is only about 6%. Netty's leak detector was on in this profile, and took about 3%. The product turns it off.

The profile is flat, and most of the cost is by the packet. Each row below is one run on 20 shared cores, with a zone's compiler flags. The unchanged code gave 8.2 and 9.2 at different times, so small differences mean nothing.

| Change | Sender's ns a byte | A receiver's | Share once risen, % |
| --- | --- | --- | --- |
| None | 9.2 | 13.6 | 79 to 88 |
| **Large packets, and parity in fewer passes** | 8.2 | 12.0 | 86 to 89 |
| The same, without Netty's recycler. Not kept | 7.9 | 10.7 | 73 to 82 |
| The same, with the sink's limits on inlining. Not kept, since zones would warm up more slowly | 7.2 | 9.9 | 88 to 91 |
| Turns of 2 ms in place of 0.5, against 8.2. Not kept | 8.1 | 11.5 | 83 to 88 |

By itself, grouping shards by four bits of their factors took the coding from 1.25 to 0.92 ns a byte. We suspected that `-XX:LoopOptsCount=5` kept its loops from being vectorized, and it does not.

### Large packets

[The first design](carrier.md) kept to 1,200 bytes, so that a handshake would prove the path. QUIC's own discovery of the MTU now proves 1,448, and a path that later drops those [falls silent](bugs/smaller-mtu-stalls-for-ever.md) and is dialled again.

A shard of 1,368 bytes takes about 1,456 on the wire. A run of 256 KiB is now one piece of 192 shards, with seven or eight of parity. So messages can fill about 90.5%, with 19% fewer packets.

In simulation, a healthy drain's share rose from 87.5 to 90%, and a sick one's from 73 to 80%. Those runs let a large piece take half as much risk again as it now may, so they are slightly high.

- Each end of a connection sends one more packet, to try the path.
- A path whose MTU falls below 1,500 now stalls its link for a few seconds, until gRPC or a new connection takes over. Before, only a fall to about 1,230 did.
- Messages of one small piece keep to small packets. With large ones, the mix took 1.84 wire bytes a byte under bursts.
- By hand, we sent backlogs to and from a build that knows only small packets, and over an interface with an MTU of 1,300. All arrived, and nothing was fragmented.

### Where a small message can wait behind a backlog

| Place | Bound |
| --- | --- |
| The link's queue | None: up to 8 KiB goes first, and ignores the pace |
| The thread's other work | One turn of each link. When the thread was saturated, turns grew and answers waited up to 400 ms to be read. This was the hidden queue. A turn is [now bounded](evacuation.md#the-udp-thread) |
| quiche's queue of datagrams | It stays empty, since our flight is smaller than its window, and this Netty does not pace |
| The network's queue | About 10 ms, and up to all of it as a drain starts |
| The receiver's `Inbox` | 4,096 packets, if its thread is saturated |
| A reader that has stopped asking | It holds up its whole connection. Small messages then go first |

## What must not get worse

Each is one drill with the one dialer, on 20 cores of a machine that other work kept very busy. All but the last had large packets.

| Run | Result | Floor |
| --- | --- | --- |
| `timeout-race`, seed 77 | 50,044 transfers were unsettled, and all ran 2.6 s after the heal. The promises held | 3 s |
| The mix at 30,000 a minute for 25 s, on round trips of 90, 235 and 340 ms with 3% loss | **A p99 of 424 ms,** and 485 over the first 1,000 moves | 400 ms |
| The same scenario, later and with small packets | A p99 of 399 ms. The promises held | 400 ms |

The second misses its floor. We cut that drill short while it fetched the lineages, so its answers were not checked, and the figure is from 12,195 of its 12,552 moves. The third barely meets it. Two runs cannot say whether the packets or the machine made the difference, and we have no run of 0.3.1 beside them.

## Missed

- The thread still needs most of a core for a gigabit. Three designs were not built. A thread for each peer needs a socket for each, and a pace that threads share. Parity on another thread would save about 12%. Encrypting shards outside QUIC would halve the cost, but we will not write our own record protocol.
- Receivers do not use the kernel's GRO. It would save under 10%, and it undoes the striping among sockets.
- States cannot fill 90% of an uplink, since seals and payments come out of the 90.5%.
- Small messages' p99 over a drain's first 10 s was 44 to 91 ms in the seven runs since the start was made quicker. One run before it, with the compiler's default flags, gave 30.
- One link has at most 21 MiB in flight, which keeps it within quiche's window of 20,000 small packets (`recovery.rs`, at be47c501). So one route of 340 ms carries about 450 Mbit/s at most.
- Small messages are not paced. With the old rule, 400 a second on the sick uplink left the backlog nothing, and sent the links to gRPC. We suspect their parity. An early form of the new rule gave 64% there.
- The rule still has about twenty constants, and the code is no shorter.
- `DrainsTest`'s fan-in from 39 at 100 Mbit/s allows 1% of small messages to be late. Seeds 1 to 12 gave up to 0.87% before the quicker start, and up to 1.07% after it.
- On starved cores, one link once fell to 0.2 Mbit/s after a stall of 2 s, and took 7 s to rise. Single stalls in simulation did not reproduce that.

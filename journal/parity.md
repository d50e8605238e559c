# Packets, parity and bursts

**Problem.** The first [carrier](carrier.md) met promise 5 under single losses, and missed it in bursts: p99 was 693 to 1,083 ms. It also spent about ten
packets on a small request and its reply, and each packet that comes alone wakes a thread. Forty zones no longer fitted one machine.

Simulated figures are `CodedLinkTest`'s, on three seeds. Drills are single runs of two zones and the sink on one virtual machine of 8 cores, with the
default socket buffer, 340 ms between the zones and 170 ms to the sink.

## Four packets for an exchange

Each message drew a report, and QUIC acknowledged the shard, the parity and the report.

| Option | Verdict |
| --- | --- |
| Reports ride on the next datagram, and wait 100 ms for one | Chosen. It spares the request's report, but the reply's still needs a timer and a packet |
| Wait a second for a ride | A message that is wholly lost is then found a second later |
| **A reply needs no report** | Chosen. The requester probes until it has the report of its request, and every such report says how many pieces the replier has begun. So the loss of a reply is noticed by the end that is waiting anyway |
| Drop packets that hold only an acknowledgement | They are encrypted, so only their size would tell |
| **Do not tell the codec that a read is complete** | Chosen: `DelayedAcks`. Netty delivers datagrams as it reads, and sends acknowledgements only then or with data. Two things had relied on that event: flushes, and the next read |
| No parity on a link that has lost nothing | Two packets, not four. But it takes hundreds of messages to learn of 1% loss, which on a quiet link is many minutes of missing p99. The parity leaves in the same `sendmmsg`, so it seldom wakes anybody |
| Several messages in a packet | Not built. The leader already makes one message of a turn's work |

A drill of 5 small moves a second, with its start and its pings, went from 43,522 packets to 22,364. The changes were not measured apart.

## Why bursts got through

The model was right, and its inputs were not.

| Cause | Now |
| --- | --- |
| Each connection learned alone, and a quiet one meets a burst every few minutes | The process's links pool their record. A link follows the pool unless its own record rules that out |
| A sample with a burst in it looked like an overflow, and was not learned until later datagrams had diluted it | It is learned at once if nothing was filling the link |
| The longest bursts also took the probes, so they passed for cuts and were left out. On a quiet link the estimate then stayed too low: p99.75 was 873 to 1,213 ms on one seed in three | They are learned too. Only a gap of over 48 is an outage |
| During such a silence nothing was sent | Small messages still go |
| Parity was sized from the mean traffic between its groups, but the mix is mostly gaps | `Odds` follows the sequence numbers that the shards really got |
| Three rests of 6 ms | Rests of 6 and 24 ms, and the last group can replace all of a small piece. That outlasts a blink of 20 ms |

We first had a new process guess that its links lose in bursts. That left 0.03% of messages late, where guessing single losses leaves 0.05 to 0.3%. But 39 new senders then made their small messages
five times bigger, and up to 26% were late behind a shared 100 Mbit/s.

| Loss | The mix one way: p99.5 over the trip, ms | Wire bytes a byte |
| --- | --- | --- |
| None | 12 | 1.15 |
| 1%; 3% | 13; 13 | 1.20; 1.30 |
| 1%; 3%, in bursts of 6 | 20; 30 | 1.8; 2.0 |

Pooling spreads a mistake too. With ten zones and no loss, datagrams dropped as connections began were learned as bursts, and each small message went out 6 to 10 times. So the lasting
record leaves out its worst second: what does not recur is forgotten within a few thousand datagrams.

Bursts that are counted in packets are dear on a quiet link, since only parity can fill them: about 40 packets for a lone shard at 3% in bursts of 10. A code that spans messages would cost a busy link far less, and was not built.

## A buffer that outlasts a collection

From cold, up to 4 in 16 states of 1 MiB took a second trip. We blamed the interpreter, and repairs on the reading thread, and moved those after a message's last shard. Then we logged each read that found the socket full. In a lone
move it was a collection of 78 ms. Under load it was collections of 50 to 270 ms, and waits of 20 to 40 ms for a core. No reader in the process can outlast those, and the socket holds 184 packets.

| Option | Verdict |
| --- | --- |
| Half the pace | 45 ms more for every mebibyte, and it outlasts only 18 ms |
| A thread that only reads | A collection stops it too |
| io_uring's buffers | A new dependency, which containers often forbid |
| Several sockets on the port, chosen by address | One peer still gets one socket |
| The same, chosen at random | They come back out of order, and quiche drops a packet that 128 have overtaken |
| **The same, chosen by a number after each packet** | Chosen: `Stripes`. A sort restores the order, and light traffic stays on one socket for 32 packets. The price is that the packets are no longer plain QUIC |

Only the last was built. In the next drill one read found 963 packets waiting after a collection, and none was lost.

## The rate rule again

| What happened | Cause | Now |
| --- | --- | --- |
| Drains used 51 to 63% of 2 and 10 Mbit/s, though the simulated link gave 78% | Not the carrier. A run of 256 KiB takes longer to cross than the leader's window aimed at, so the window shrank to one run, and the link idled while its verdict came back | The window has one run more |
| At 2 Mbit/s a drain still used only 58 to 64% | After a second a message was late, and the next overtook it, so they ended together. And the leader gave up its first six runs while the rate was being found, and sent copies | A big message has longer before it is late, and the leader starts twice as patient, which still left six copies. It now gives up only the runs that have had their turn: 75% |
| With stalls, one message in 15,000 took 3 to 5 s, and we took that for chance | After 256 shards a piece's indexes come round, and top-ups crawled through shards that had arrived | It is then sent whole: at most 1.5 s |
| A steady flow of small messages starved all others | They were charged to the pace without limit | They leave a quarter of it, and late messages have one turn in four |
| On a narrow link with a short queue, loss was learned as 7 to 10%, and parity fed it | A mild overflow passed for usual loss | Nothing is learned behind a queue that we may be causing |
| Beside TCP a backlog fell to 7% of 10 Mbit/s | Each of TCP's queues cut it again | Mild findings stop at 40% of the best rate seen: 30% |
| Beside TCP at 2 Mbit/s, two messages arrived in a minute | Top-ups queued behind every piece begun since | Oldest first: 17% of the link |
| With stalls, the mix raised the rate to 400 Mbit/s, at which a socket's buffer holds 4 ms | Any 50 busy milliseconds doubled it | Only a backlog does |
| Fan-in from 39 at 340 ms through 100 Mbit/s: 3.5% of small messages late | We blamed the blind first flight, which is 0.5%. The rest came a second later, when all 39 raised their guess by half together | The receiver reports what that first flight brought it, and senders start from there: 1.2%. With steps of 2.5% near a known rate, 0.6 to 0.8% |
| Fan-out: 0.7 to 1.6% | The same step | Steps of a quarter at most: 0.1 to 0.7%. Over 1,000 Mbit/s that drain takes 5.7 s, where it took 5.1 |

## Measured

Drills as above, at 9,000 moves a minute for 25 s, at about 5778176e. The first 8 s are left out. Datagrams and bytes are all that crossed between sites, pings and payments too, with IP headers, but without
QUIC's lone acknowledgements. The mix averages 14.6 KB a state. In the runs with bursts the drill's proxy also lost 19 to 163 packets of its own, and so failed the drill.

| States, loss | Handoff p50 / p99 / p99.9, ms | Datagrams a move | KB a move |
| --- | --- | --- | --- |
| 256 B, none | 358 / 378 / 388 | 13 | 7.9 |
| The mix, none | 363 / 395 / 407 | 25 | 23.8 |
| The mix, 1% | 362 / 388 / 403 | 26 | 24.3 |
| The mix, 1% in bursts of 6 | 372 / 420 / 436 | | |
| The mix, 3% in bursts of 10 | 372 / 427 / 459 | 106 | 78.5 |

We had looked for 120 ms in the path of a state of 256 KiB. It takes only about 30 ms longer than a small one, of which the pace is 11. The rest was a second trip after an overflow, or the cold start.

| | Before | Now |
| --- | --- | --- |
| Sixteen lone states of 1 MiB from cold, at 1%: median, slowest | 445, 838 ms | 447, 526 ms |
| A drain's share of 2, 10 and 100 Mbit/s, over 15 to 20 s of work | 63%, 56%, and 73% in an earlier drill | 75%, 81%, 77% |
| What a simulated CUBIC flow keeps beside a backlog | | 14 to 66% |

On separate machines at 30,000 a minute, with 1% loss and from cold, 03ade17c had 262 / 465 / 542 ms.

## Missed

- **The first 3 s.** With them the runs above have 2 to 8% of moves over 480 ms, with or without loss. Twelve processes compile at once on 8 cores, and stopping and sealing are slow too. On separate
  machines two thirds of the late moves were in the first 2 s. Bursts were not run there.
- **The target** of 25 ms over the round trip with no loss, and of 50 in bursts. A small move is already 18 ms over at the median.
- **After a cut** of 25 s with 50,000 transfers and 1% loss, all ran again in 6.8 s, and new moves to that zone were late throughout. Striping cut the packets that sockets dropped from 28,000 to 4,300, and the time from 7.9 s. New moves
  then still waited up to 3 s in the sender's outbox behind the backlog, and 3 s for a receiver that was short of cores. `Delivery` now lets small messages pass in the carrier, and was not measured there.
- Fan-out, fan-in and TCP beside a drain were only simulated.

What came after is in [overflows](overflows.md).

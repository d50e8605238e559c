# Carrying messages between sites

Reports, parity and the rate rule were since reworked: see [parity](parity.md).

**Problem.** Promise 5 held only behind the drill's proxies, which hid TCP. On separate machines at 30,000 moves a minute,
0.2.0's p99 was 680 ms on clean links with BBR, and 61 to 110 s at 1% loss with CUBIC. With CUBIC, moves sent after a cut also took
over 30 s to be answered.

## Which carrier

These came from a prototype of the transport alone, over 340 ms at 500 messages a second, with the brief's mix and 1% loss.

| Option | p99, ms | Wire bytes a byte |
| --- | --- | --- |
| TLS over TCP with BBR, and only 1.7 KB messages | 1,991 | |
| A QUIC stream for each message | Collapsed; 687 with a fixed window | 1.22 |
| QUIC datagrams, resent when lost | 721 | 1.09 |
| Two copies of each | 427 | 2.17 |
| **Reed-Solomon parity** | **360** | **1.28** |
| The same over our own AES-GCM | 360 | 1.26 |

Our own packet protection costs half the CPU, but we would then own replay protection and rekeying. QUIC stays.

## Backlogs: our pace, or the library's

Owning a rate rule is the price of datagrams, so we also built the alternative: one long-lived QUIC stream under quiche's own BBR (commit 2f1de38).
`BacklogBenchmark` sends 30 MiB over real QUIC and a relay of 340 ms. One run each, in seconds:

| | No loss, twice | 1% | 3% | 1%, after a 20 s cut |
| --- | --- | --- | --- | --- |
| One stream, the library's BBR | 4.7, 4.6 | 5.3 | 6.0 | 7.2 |
| **Coded datagrams, our pace** | 2.3, 1.6 | 1.7 | 1.7 | 2.2 |

We expected the stream to collapse under loss, as a stream for each message had. It did not. But it spends about ten round trips finding the rate,
and a whole drain over long links has 4 s. States of 256 KiB need the pace anyway, so the library would have spared only the sharing among backlogs.

## Where it joins

The carrier implements gRPC's own `ClientCall` and `ServerCall`. So the search for a leader, standbys, roles, protocol versions and
flow control are the same code on both carriers, and no class above `transport` knows which one it has. The one difference is order.
In order, a piece that needs a second trip stalls all behind it: at 170 messages a second, one failure in 1,000 would make 6% late.

At first each stream had a connection of its own, as it has over TCP; [now they share one](connections.md). There is no flag for bulk: size and age choose the line.

Choosing a carrier first raced the two. One dead replica, or a cut, then sends a live site's streams to TCP by chance, so an upgrade
is needed anyway. With that, the rule is one line: gRPC to an address whose handshake has gone unanswered for a second.

The prototype's packets had 1,400 bytes. A path that passes a 1,200-byte handshake and drops those would answer every ping and carry no
state, for ever. 1,200 costs 2% more bytes and removes the case.

## Parity

Loss is modelled as a chain of two states, and a small dynamic program finds the least parity for a risk of 1 in 2,000. That covers single
losses and bursts with one rule. Simulated, one way over 170 ms, at 250 messages a second of the mix:

| Loss | p99 over the trip, ms | Wire bytes a byte |
| --- | --- | --- |
| None | 10 | 1.08 |
| 1%; 3%; 8% | 11; 12; 17 | 1.22; 1.30; 1.48 |
| 1%; 3%, in bursts of 6 | 18; 18 | 1.69; 1.94 |

On a quiet link, bursts that are counted in packets make each small message cost 17 to 24 packets. Nothing else fills the burst.

## The rate rule, and what broke it

Each row is a case in `CodedLinkTest`, on a simulated link with a seeded clock.

| First version | What happened | Now |
| --- | --- | --- |
| The receiver reported its highest sequence | 20 ms of jitter read as overflow: p99 3.9 s | It counts in order, and gives a datagram up after 30 ms: 200 ms |
| Any long run of losses lowered the rate and held it | A receiver that stalled for 100 ms each second: 11 s | One run only halves it, with no hold: under 1 s |
| Every link that saw an overflow slowed down | In a fan-out, links with only small messages fell to nothing: 68% late | Small messages never wait for the pace, nor lower it: 7 to 9% |
| Those links then took the overflow for their usual loss | Parity fed the overflow, up to 60% loss and 4 wire bytes a byte | Only samples near the usual loss teach it, and it stops at 10%: 5 to 6%, and 1.46 |
| 39 backlogs began at 200 Mbit/s and doubled together | Twice the link's rate for over a second | Eight or more begin at 70 and grow by half, and a queue that is growing stops them: under 1%, in a run twice as long |
| A queue that was already draining counted again | 66 to 72% of a link with a 300 ms queue | 77 to 81% |
| All of the above passed in simulation, and then met real machines | Collections and a cold reader stall for 5 to 60 ms, and a default buffer holds 9. Each stall read as a queue or an overflow, each cut was held, and growth needed calm: the rate walked down to 20 Mbit/s, and p99 was 31 s. With stalls added, the simulation gave 6 to 19 s | A queue must stand for 100 ms. A run of losses counts only if it takes four fifths. Only a finding that repeats is held. Simulated p99 is then 0.6 to 0.8 s, as it is with no rate rule at all |
| The least round trip crept up by 1 ms a second, and a zone's window kept its own until a silence | A route that grew from 0 to 340 ms read as a standing queue. A drill's drain took 40% of 10 Mbit/s and about 10% of 100. The first guess was parity learned from an overflow, but a simulated link gave 78%; `status` then showed a round trip of 91 ms | Both are the least of the last 2 to 4 s: 73% of 100 Mbit/s in the same drill |

A lone backlog uses 75 to 82% of 2, 10 and 100 Mbit/s, headers and parity not counted as use.

**Missed.** When 39 peers begin to send to one behind 100 Mbit/s in the same instant, 1.8 to 1.9% of small messages are late, all in the
first 2.5 s: each sender's first flight is blind. One link over 340 ms carries at most about 380 Mbit/s, since the flight must stay under
QUIC's fixed window.

Behind 50,000 transfers and a cut with 1% loss, new moves take over 500 ms for 5 to 6 s after the heal, with every process on 8 cores. One guess was
that redials go over gRPC, since a cut looks like blocked UDP. Dialling both at once changed nothing (all running in 5.4 s against 5.5), and was not kept.
Even stopping, sealing and signing take 100 to 460 ms each meanwhile, so the sender is probably busy with the 46,000 Returns.

## Forty zones on one machine

[One connection for a pair of processes](connections.md) has since replaced these remedies.

Every test of the carrier had eight zones or fewer. The first 40-zone drill took 63 to 231 s to start, where 0.2.0 took 25, with all 32 cores busy. It was a
failure that feeds itself, with three loops in it. We guessed the first, and found the others only by counting terms in the logs and connections in a heap. One run each:

| Change, added in turn | Ready within 64 s | Leaders in all | TCP sockets in TIME_WAIT |
| --- | --- | --- | --- |
| While other handshakes complete, an unanswered one is slow, not blocked: no second dial, and no gRPC. A refused TCP dial clears the doubt of UDP | No | 207 | 52,000 |
| A leader that is connecting does not hand over, unless it hears nobody | No | 123 | 29,000 |
| Where UDP has worked, three dials in four stay with it. The accepting end does not probe a silence. An overloaded leader gets longer to hear a site | No | 180 | 2,300 |
| No exception for a leader that hears nobody. A silent connection is not given up while handshakes complete | At 71 s | 73 | 2,300 |

TCP had hidden this. A far kernel answers a dial however busy its process is, so "slow" and "cut off" could be told apart. Over UDP they cannot, and each
wrong guess costs a handshake on a thread that is already behind. Handing over then multiplied it: an idle follower always looks healthier than a starved leader, and each new leader makes 78 connections and
has 39 peers make theirs again.

**Missed.** It now ends, but the start is still three times slower than 0.2.0's. A small message costs a shard, a parity shard, a report and QUIC's own acknowledgements, all in user space. With 1,560 links, the UDP threads then
take 7 to 9 of 32 cores, where 1.5 were allowed. Next we would try one connection for both lanes and both directions, reports that ride on replies, and no parity on a link that has lost nothing.

With those changes, 30,000 moves a minute among 40 zones (200,000 jobs) still saturated the machine: 23 more leaders were elected, and the moves had not settled 75 s after the last was asked, when we stopped the run.
0.2.0 holds that load on the same machine. On 18 machines of 8 cores at 1% loss, the same 40 zones were ready, with their jobs, within 36 s, elected 44 leaders in all, and held it with load averages under 4.
Our first figure there, a p99 of 813 ms, had the client up to 235 ms from the senders. Beside them it was 404.

## A cold reader

On separate machines with a default buffer, lone states of 1 MiB took 885 to 955 ms for the first 20 s, and then 545 to 600. The interpreter read more slowly than the first pace, the socket
overflowed, and each piece needed a second trip. `Inbox` now empties the socket between every 16 packets that it hands on. In one run of 20 each the median fell from 602 to 533 ms, but the first few moves still took a
second trip: one long task, such as loading a class, outlasts the buffer. Warming the path at start was not tried.

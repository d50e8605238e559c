# Fault proxies

**Problem.** A drill must delay, lose, repeat and cut the traffic between up to 41 sites on one machine,
without root. Everything is gRPC inside mutual TLS. The target for a handoff's overhead is 25 ms, so the
proxies' own error has to be far smaller. And they must not be kinder than a network: promise 4 is broken
by TCP's retransmission timer, which a proxy that closes sockets never shows.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| `tc netem` and network namespaces | The most faithful, but it needs root. Its loss is repaired by TCP, so no message is ever lost or repeated. |
| Toxiproxy | Not packaged by Debian or conda-forge. It needs a port for each caller and target, and sees only bytes. |
| Faults inside the product's transport | Test code in the shipped path, and the sockets, TLS and heartbeats would go untested. |
| A gRPC relay on every link | It can lose messages, but every hop pays for TLS twice more, and a cut would not stall the connection itself. |
| **Byte tunnels everywhere, and a relay only where a scenario needs one** | Chosen. |

## How it works

Each process dials through an HTTP CONNECT proxy of its own, which gRPC supports. So the network knows who
is calling with one port for each process, and the federation file keeps its real addresses. A scenario
with no links or cuts gets no proxies, and traffic inside a site passes through one only if a replica there
is to be isolated.

**Bytes.** A tunnel delays each read by half the round trip, in order, and holds at most 6 MiB, which is Linux's default
limit on a receive window. Dialling costs a round trip too. A cut closes nothing and says nothing. Bytes that fell into
it wait for the next retransmission, which doubles from 200 ms as Linux's does, so an old connection can stay
dead long after the heal, and only a product that redials recovers in time.

**Messages.** Losing bytes would only break TLS. So where a scenario asks for `loss`, `duplicate` or a one-way
cut, the tunnel ends at an impostor that holds the replica's certificate, and passes each message on 0, 1 or
2 times with the caller's. A one-way cut has to be made there: at the level of TCP it stalls both ways,
and could not lose only the verdict.

## What it hides

A tunnel acknowledges bytes at once, so there is no slow start and no congestion control: a big state crosses
faster than on a cold, real link. HTTP/2's windows are end to end, and do count. Real loss would also
delay all that is behind it in the connection. Both need runs on separate machines.

## Its own cost

`DelayBenchmark`, among the drill's tests, sends 30,000 messages a second over 3,000 connections with a
50 ms delay, as a guess at 40 zones. It reports how late they arrive, beside how late a plain 1 ms sleep wakes
meanwhile. Each row is three rounds of 10 s, on a 32-core VM that other work kept overloaded.

| Threads | Load average | Cores used | Late by: p50, ms | p99 | A plain sleep: p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 74 | 2.1 | 0.19 to 0.21 | 1.9 to 5.4 | 0.12 | 0.7 to 1.0 |
| 8 | 129 | 1.5 to 1.8 | 0.21 to 0.25 | 5.1 to 7.0 | 0.10 | 2.4 to 2.8 |
| 3 | 129 | 1.0 to 1.3 | 0.24 to 1.09 | 5.8 to 11.4 | 0.10 | 2.5 to 2.8 |

The median is about two wake-ups, one to read and one to deliver. The aim of well under 1 ms at p99 is not
shown: on that machine a bare sleep missed it too. The profile's top is the kernel's task switches and TCP.
Fewer threads save a third of the CPU and queue more, so there is one for every four cores, up to eight.
The error only ever adds to a reported latency.

## Real packets

Behind the tunnels p99 was under 500 ms, and on separate machines with 1% loss it was 1 to 61 s. A carrier over UDP does its own
recovery, so a proxy can be honest with it: lose the packet. The question was how a datagram finds its gate, when `--proxy` alone means that there is no UDP.

| Option | Why not |
| --- | --- |
| A port for each sender and recipient | No header, but 40 zones of five replicas need some 50,000 sockets. |
| A port for each recipient, with the sender known by its address | Workers send from ports that the drill cannot know, so it could not tell their site. |
| SOCKS5 in full | Its UDP association lives on a TCP connection, which is one more thing that a cut must not close. |
| **A port for each sender, and SOCKS5's datagram header alone** | Chosen: one socket a process, and one handler in the product. It rules out segmentation offload. |

The sender's gate delivers, so a packet stays on one thread. Each gate has one heap of packets and one timer, and those due within 0.2 ms
leave together. Loss follows Gilbert's two states. For a `burst` of 1 that model would never lose two packets in a row, so the chance of a second loss is at least `loss`.

A gate that falls behind overflows its socket, which would pass for the link's loss. The drill reads the kernel's count of drops, and fails if there are any.

One gate, packets of 1,400 bytes and a round trip of 340 ms, for 4 s a row, on a 32-core VM with a load average of 70. Only the CPU figures can be trusted.

| Packets a second | CPU a packet, µs | Late by, p50, ms | Lost by the gate | Counted by the drill |
| --- | --- | --- | --- | --- |
| 20,000, from cold | 23 | 0.6 | 4,391 | 4,391 |
| 5,000 | 39 | 0.2 | 0 | 0 |
| 20,000 | 21 | 0.6 | 0 | 0 |
| 50,000 | 12 | 14 | 11,010 | 11,010 |

The cost falls as packets share wake-ups. Reading several in one system call was not tried: Netty slices them from one buffer, which a single delayed packet would hold.

# Transport

## grpc-netty and the JDK's HTTPS server, not Armeria

**Problem.** The API is gRPC and HTTP/JSON, and a full-size test puts 123 replicas on one machine, so
each megabyte and each tenth of a second at start is paid 123 times.

Measured before the build, with 2 cores each for server and client, mutual TLS, 64 calls of 256 bytes
in flight, without / with the AOT cache:

| Server | Start | Idle memory | Calls a second |
| --- | --- | --- | --- |
| grpc-netty | 1.2 / 0.7 s | 119 / 116 MiB | 114,000 / 73,000 |
| Armeria | 2.7 / 1.2 s | 176 / 161 MiB | 60,000 / 61,000 |

Armeria gives one port and transcoding for nothing, but costs 5 to 7 GiB over 123 replicas, and by
default drops misspelt JSON fields. Transcoding turned out small: `Request` and `Reply` already hold
every call, so a path maps to a field by descriptor (`Endpoint`). The price is a second port.

## Finding a leader through a cut

**Problem.** Jobs must settle within 30 s of a 60 s cut healing, and the target is 3 s. A cut is
silent. TCP doubles its retransmission timer meanwhile, so an old connection can stay dead for about
as long again as the cut lasted.

| Option | Why not |
| --- | --- |
| gRPC keepalive | The client's least interval is 10 s (`KeepAliveManager`), and a ping says nothing of whether the far end still leads |
| gRPC's reconnection | 1 s, times 1.6, up to 2 minutes (`ExponentialBackoffPolicy`): about 27 s between tries after a 60 s cut |
| Close on silence, then dial one at a time | A busy machine looks silent, so good streams are lost. A dial made during the cut sits out TCP's SYN backoff too |

`LeaderStream` sends empty messages as heartbeats, answered by the leader's own loop. Silence only
starts a search: the old stream stays until another is accepted. The search opens a fresh channel every
300 to 450 ms, overlapping the earlier ones, and never asks twice on a failed one. It keeps its
connections to followers, so the winner of an election costs no handshake. The oldest attempt at each
address is given longer, since otherwise a slow machine would never finish one.

## The redial storm

**Problem.** On a busy machine a 40-zone cluster was not ready after 195 s, and drove the load to 478.
To study it, 14 zones were held to a few cores in their own network namespace, whose TCP counters
count dials. They need about 500 connections, and opened 31,000 in 150 s.

| Guess | Change | Result |
| --- | --- | --- |
| Slow handshakes are overlapped, and late answers start searches | Leave alone a dial that has reached its machine (`Reach`); wait longer after a false alarm (`Pulse`) | 12,600 dials, still growing. Counting by cause showed that false alarms were only 3% of what remained |
| Followers are asked too often | Ask a slow one less often | No gain seen |
| Elections | An election timeout of 3 s | 920 new streams, down from 3,800, and still 6,300 dials. Raft's links timed out while its own thread ran, so the network threads were seconds behind |
| A new leader's burst of handshakes deposes it | Start dials one at a time, resting while the thread lags (`Pacer`); give Raft's dials a thread of their own | The storm ended |

Side by side, 12 zones each on 4 cores of a machine at load 170 to 230, one run each:

| | Dials | Leaders elected in 13 sites | Ready after |
| --- | --- | --- | --- |
| Before | 22,855 | 262 | 128 s |
| With every change but the election timeout | 3,001 | 29 | 88 s |

The price: a cut that falls in the middle of a handshake leaves that address to TCP for up to 10 s, and
after a false alarm a real silence is noticed up to 4 s later. A cap on handshakes in flight was not
built: over 340 ms links it would add seconds to every failover.

## Checked against grpc-java's source (1.85)

| Assumption | Finding |
| --- | --- |
| `flowControlWindow` fixes the window | Yes: it turns automatic tuning off, and the connection's window is raised at once. Ours is 16 MiB, so a 4 MiB state never waits for HTTP/2. TCP's own window still applies |
| A stream that is not read blocks others | No: the connection's window refills by itself, and streams share the wire evenly |
| `isReady` bounds buffering | Only if we obey it. It turns false at 32 KiB, and `sendMessage` buffers without limit, so `Attempt` counts bytes |
| The server finds dead sockets | Only by pings: `TCP_USER_TIMEOUT` is set for clients alone. Ours pings after 20 s, and waits 20 s |
| `request(Integer.MAX_VALUE)` is unbounded | **No.** It counts down, so a stream of 10,000 messages a second would stall after 2.5 days. Demand is now renewed |

## HTTP/JSON

**Protobuf's JSON parser is too kind for payments.** It builds a whole tree before it checks anything,
which for 8 MiB of `[0,0,...]` is millions of objects, and a tree keeps only the last of two fields with
one name. `ProtoJson` makes one streaming pass first.

**A request hung now and then, after a refused one.** The JDK's server skips an unread body after it
has answered. The client, having its answer, sends the next request, the skip reads that into the TLS
buffer, and `isDataBuffered` looks only at decrypted bytes. Skipping before answering ends it.

**The worst gap was many small calls.** With 64 callers, `GetJob` ran at 32,700 a second on a session,
12,100 as unary gRPC and 6,100 as HTTP, while pages and 4 MiB states were within twofold. A session
wins by batching and not by its encoding, so HTTP got a batch too. Today's figures are in
`docs/api.md`.

**Metrics are made at each scrape** from `GetZone`, not kept in a registry. The core stays pure and
pays nothing, and the console, `status` and Prometheus cannot disagree. The loss is a histogram that
adds up across zones: there are only each zone's p50 and p99.

## PKCS#11

The plan was the JDK's SunPKCS11. That was a wrong guess: in JDK 25 it has EdDSA's constants and no
EdDSA. The choices were ECDSA, which C2SP notes and their public tools do not take; a JNI wrapper,
with native code for each platform; or twelve calls through `java.lang.foreign` behind a `Provider`.
The last needs no dependency, and `NoteSigner` cannot tell the difference. Ed25519 is deterministic,
so the test compares SoftHSM's signatures with the same key's in memory.

## Fuzzing

50,000 seeded mutants of each input found one crash: a PEM block whose two markers overlap. Tests
written beside it found that a damaged root key passed the federation file's check.

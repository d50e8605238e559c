# One loop, and one round trip

## The problem

A lone move cost 43 to 73 ms of CPU over all processes, and on separate machines with 3 ms between a site's replicas it took 45 to
60 ms more than the round trip. Its path has only two commits and two rounds of signing in series. Reading the code showed why:

- A commit and its certificate crossed five threads in each replica: two for sockets, Raft's, the loop and the notary.
- MicroRaft has one request in flight to each follower. A new entry waited for the last one's answer, and so did the news of a commit.
- The leader had one round of signing open at a time, which began only after the commit.
- `Stride` held back each turn of a busy loop by up to 8 ms.

## How it was measured

All figures are from one virtual machine of 8 cores, on which a sync takes 0.5 ms. It is slow: the 8-zone model, which cost 43 ms a
move elsewhere, cost 62 here before QUIC and 76 to 78 with it. So compare rows, and do not compare these with other pages.

- **Lone:** 8 zones, 6,000 moves a minute for 35 s, of which the first 15 are left out. CPU includes 10 idle seconds.
- **Delayed:** 3 zones, 3,600 moves a minute with the brief's mix of states, and the quick compiler alone. The kernel has no `netem`, so
  the drill's proxy was patched to put 3 ms of round trip inside each site, clients and workers included. That makes a floor of 18 ms
  with two round trips for each certificate, and of 12 ms with one.

## Each step

One run each. Other work landed between the steps, so small differences mean nothing.

| Step | Lone: p50, p99, CPU (ms) | Delayed: p50, p99, CPU (ms) |
| --- | --- | --- |
| Before | 85, 176, 78; again 71, 164, 76 | 51, 116, 67 |
| One loop, bare frames, no `Stride` | 40, 118, 66 | 48, 121, 50 |
| Entries streamed; the follower infers the commit | 101, 224, 65 | 41, 84, 51 |
| Roots signed unasked | Not run alone | 32, 86, 50 |
| Syncs stay on the loop unless their median is over 2 ms | 25, 83, 61 | See below |

The 101 was not explained. In that run the mean of recent syncs, inflated by waits for a core, had sent them to their own thread, and the
machine was close to saturated. It did not recur once the rule used a median.

## Before and after

The commit before "Run a replica's sockets, Raft and state on one thread" and all of these steps, alternately, three runs each.

| | Before | After |
| --- | --- | --- |
| Lone: p50 (ms) | 58, 66, 67 | 17, 21, 27 |
| Lone: p99 (ms) | 157, 171, 183 | 48, 80, 93 |
| Lone: CPU a move (ms) | 75, 77, 76 | 56, 59, 64 |
| Lone: cores with no moves | 2.0, 2.1, 2.3 | 1.5, 1.5, 1.6 |
| Delayed: p50 (ms) | 55, 58, 53 | 33, 33, 37 |
| Delayed: p99 (ms) | 106, 102, 94 | 60, 56, 60 |
| Delayed: p99 of one zone's states of 256 bytes (ms) | 91, 91, 86 | 45, 45, 51 |
| A drain of 150,000, once each, a little earlier (s) | About 19 | 17.4 |

**The target of 25 ms at p99 is missed here.** Of the delayed p50, 12 ms is the network. We did not trace the rest; a move costs 59 ms of CPU on this machine,
so the part of that which is in series would account for it.

## What was built

**One Netty event loop** runs TCP, Raft and the state. The state's tasks keep a queue of their own, and run in turns of 2 ms. A turn
that leaves work is resumed by a timer of zero, since Netty runs plain tasks for up to a second before it polls again, and a read that
asks for another turn would starve Raft. The price of one thread is that any task of over 400 ms now costs an election. Killing the leader,
and then the worker, of a zone with 200,000 jobs caused none beyond the first.

**Frames share gRPC's port,** so no deployment changes. The listener reads the TLS server name, and passes any other socket to gRPC
unregistered, with its bytes. ALPN would be the usual way, but grpc-netty offers it only through internal classes.

**Streaming stays outside MicroRaft.** `Feed` clears the library's backoff after each request, so the library offers to send at every
entry, and `Feed` sends only what is new. Nothing is resent on a timer: a loss shows as a gap at the next heartbeat.

**The library's flush does nothing.** `Acknowledgements` holds each answer until its entries are synced, and the leader counts its own
disk when `Syncer` says so. One sync covers a turn, and a slow or big one can run on another thread.

**A follower of three infers the commit.** The leader says how far its disk has got. The two are a majority, so the follower applies and
signs without being told, and its signature leaves in the same packet as its acknowledgement.

- It is not done with five voters, where the leader could count another follower's copy. Both of those disks may be lost, and that
  follower can take its floor (R11) before the message arrives. Then one replica has applied an entry that a majority is free to replace.
  With three, the only other copy is the leader's, and its survey must ask the follower, which then drops the old socket.
- A follower can now know of a commit before its leader. So a barrier also waits for the entries that the leader had when it was asked.

**Quick keys sign every root.** Replicas must sign the same sizes, and the end of an entry is the only size on which they agree without
talking. A key in a token or with a rate limit is still asked about the newest root only, so a drain storm costs it what it did.

**Standbys** follow a plain rule in place of `BusyLinks`: every zone with transfers in the last ten minutes. Followers keep no standbys of
their own to those zones. At 40 zones that would be 6,200 more connections, each with a keep-alive every 10 s.

**Compiling at the start.** At these rates a move's code stays interpreted or profiled for minutes, and a production replica sees fewer
moves still. The start-up cache now records which methods were hot while 80 lone moves were made, and a server compiles those
sooner ([not at its start](cpu.md#compilers), as we first thought). The cache grew from 76 to 92 MB. These runs have both compilers. The cold load is the first 600 moves of 3 zones, with no delay.

| Flags | Cold: p50, p99, CPU (ms) | Delayed, one run |
| --- | --- | --- |
| Neither | 42, 242, 130; 50, 250, 136 | 47, 92, 82 |
| `CompileThresholdScaling=0.1` | 43, 596, 150 | 34, 69, 68 |
| **`AOTReplayTraining`** | 24, 193, 106; 18, 231, 96 | 21, 45, 66 |
| Both | 15, 312, 113; 41, 900, 154 | |

Lower thresholds were shipped first, on the strength of the last column, and taken out: they put the compiler's work into the first
seconds of traffic. None of this was measured on separate machines. Local clusters on under 8 cores, or with very many zones, do not replay.

## What did not pay

| Option | Result |
| --- | --- |
| Syncing before sending when syncs are quick, so that the entry and the news of the sync are one message ("Send an entry after its sync, when that is quick") | Half the messages, and no gain: 28, 84, 62 against 25, 83, 61. Taken out, and [later restored](cpu.md#what-changed) |
| Every sync on the loop | With both compilers, a delayed p50 of 46 against 49, and the same p99. A slow disk would then hold up every message |
| Giving gRPC's calls to the handshake threads until they are looked up | A request's first bytes could arrive before its meter began. One executor now tells the two kinds of task apart |

## What the tests catch

| Broken on purpose | What fails |
| --- | --- |
| The leader claims entries that it has not synced | `RaftSimulationTest`, from seed 30, and a script |
| A follower answers before its sync | Both, at once |
| A barrier does not wait for the leader's own entries | `RaftSimulationTest`, from seed 2 |
| An earlier term's entry is committed by inference; an answer outlives its term | Nothing, in 300 seeds. Each now has a script in `RaftTest` |
| The leader counts its whole log when a sync ends | Nothing: simulated syncs are atomic. `Engine` also caps every commit at what is synced |

## Wrong guesses

- We expected fewer wake-ups to halve the CPU, as they had in a prototype. They saved a fifth. System calls are about 15% of a zone replica's
  profile, and signatures 4%. The rest is flat: Java from the quick compiler, running with cold caches.
  No method of ours is over 1%. **The floor of 22 ms is not met,** and it will take fewer messages between sites or hotter code, not fewer threads.
- QUIC's thread is a quarter of that profile. A small message costs its shard, its parity, a report and QUIC's own acknowledgements.
- We expected the leader's 10 ms tick to be most of the idle cost. It now comes every 50 ms when nothing arrives, and idle is still over a
  core. It is spread over Raft's heartbeats and ticks, and the heartbeats between sites. Slowing those would slow failover, so they were left.
- Streaming made the library fail an assertion. Our step back after a gap had briefly put its next index past the log's end, and a read
  could send in between. `Feed` now moves the index itself, and hides the refusal from the library.

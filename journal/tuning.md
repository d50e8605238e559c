# The thresholds of flow control, links and replicas

The manual's pages on [the protocol](../docs/protocol.md) and [the architecture](../docs/architecture.md) give each mechanism and its reason. This note has the thresholds as of 0.5.0, in one place.
They are tuning: no promise and no other program rests on them, and the constants in the code are the authority.

## Flow control

A stopped job does not pay. So a zone lets moves queue while their jobs still run, and stops each job as late as it can.

Leaders tell each other of changes to their policies, rosters and workers. Each also asks eight other zones a second how much room they have, and any zone that is busy or whose room is uncertain. So most moves that would be refused are never sealed.

A move waits, for 120 s by default, if its receiver is silent, cannot sign, has no worker or has too many unsettled transfers. It also waits until every stage ahead of it can take more:

| Stage | It can take more if |
| --- | --- |
| The sender's workers and log | They hold less than they seal in 80 ms, or less than 3 MiB |
| The link | It will have sent everything ahead within 30 ms of the job's Seal. For a drain, so will the uplink within 15 ms, counting all destinations. gRPC hides this queue, so there it counts as the receiver's |
| The receiver | It has less than it answers in a round trip plus 150 ms. That bound stays between 256 KiB and 64 MiB |

There are four classes of traffic: drains, and requested moves of states up to 8 KiB, up to 256 KiB and larger. Each class counts only its own bytes, so none waits for another.
Requested moves come in bursts, so they may have four times as much on the link and at the receiver. The smallest class may have twice as much. Its first 2 MiB ignore both bounds until a verdict is 150 ms late.

A drain mixes small and medium states, which keeps both the link and the sites busy. Once an eighth of it is done, it spaces the states over 256 KiB evenly among the rest.
If the link would add 30 ms or more to a stop, the drain skips a job that is about to pay, and tries it again 300 ms later. It stops the job at the fourth try in any case.

A receiver is late once it takes 40 ms, plus twice its least time, to store states that went ahead. The drain then stops no job for it for as long as it was late, up to a second, and cuts its rate by 30%. [Slow receivers](slow-receivers.md) has the rest.

A zone sends a message again only if it was refused, its stream was replaced, or the peer has shown that it lacks it. So a busy peer gets no duplicates. New messages and repeats take turns.

If the sink answers but is three seconds behind with a zone's records, that zone seals nothing more. Drains to a zone also wait while over 256 KiB of its records queue for the sink.

## Links

A handoff has no time to send a lost packet again. So replicas and Java workers talk to other sites in QUIC datagrams, with Reed-Solomon parity from which the receiver rebuilds lost ones. `carrier.proto` defines the datagrams.

If UDP does not get through, a link falls back to gRPC, and only the promise of speed lapses. `custody status ZONE` shows each link's transport, in the column `CARRIER`, and its loss.

A replica that has for some seconds had under a quarter of the CPU that it asks for waits up to 2.5 times as long before it probes, questions or dials a silent peer. From 5.5 s for one of CPU, it also puts off the connections that only prepare for an election. [patient-links.md](patient-links.md) says why.

### Parity

Each message gets enough parity to fail only one to three times in 1,000, at the link's measured loss of up to 10%. If it does fail, the sender sends more.

- No job is stopped for a message in the background, so it gets less parity, and one piece in ten needs a second trip.
- Where losses come in bursts, the parity is spread over 30 ms.
- Messages of up to 8 KiB get more parity while the link has a backlog.
- Packets that a full queue drops do not count as the link's loss, and a loss of over 20% resets the parity. Otherwise an overflow would cause more parity, and so more overflow. That may still happen if many processes share [a narrow link that has been cut](bugs/narrow-link-floods-after-a-cut.md).
- A datagram counts as lost only once it is later than others have recently been, up to 500 ms.

Reports and acknowledgements ride on other datagrams. So on a clean link, a small request and its reply take four packets.

### Congestion

Ordinary loss must not slow a link. So Custody replaces QUIC's congestion window with a sending rate, the **pace**. A process has one pace for its whole uplink, which starts at 200 Mbit/s. While the process uses at least half of it, the pace follows the rate at which datagrams arrive.

- The process sends a little faster while its datagrams meet no queue, and a little slower while they meet one. So a backlog keeps the network's queue under about 15 ms.
- It goes by the newest report from any link, so the nearest peer tells it of a queue first.
- Delay counts as a queue only if it lasts for 60 ms, since a process that waits for a core delays datagrams too. Delay alone leaves the pace 40% of its best rate, so that another program's TCP cannot starve it.
- A link that meets a queue while other links meet none gets a lower pace of its own, by the same rule. One link alone cannot slow the others below 100 Mbit/s.
- One link sends at a time, so a message crosses at the uplink's whole rate. Short messages go first, but none waits for ever.
- Messages of up to 8 KiB never wait for the pace. Background messages, which are states that go ahead and standby copies, get what moves and payments leave of it. Links share that equally.

### Connections

Two processes share one connection, for calls in both directions. A connection outlasts a cut of 100 s. It keeps to the address of its handshake, so it is dialled again if an address changes.

| What happens | What the caller does |
| --- | --- |
| A replica falls silent | It only probes at first, since the replica may be slow. After 2 s it tries gRPC too, and after 9 s it dials again. If UDP reaches the site's other replicas, gRPC waits until one of them names this one as leader, or for 10 s |
| A first dial gets no answer | It waits 8 s, if UDP has worked there before |
| The path drops only big datagrams | Once part of a message has been stuck for 2 s, it pads every datagram to full size. The link then counts as silent |
| The link has lagged for 5 s at under 2 Mbit/s, as behind a traffic policer | It times an echo over gRPC. If that is four times as fast, QUIC finds its pace afresh. If the link lags as badly again, the caller uses gRPC for 30 s to 10 minutes. It stops sooner if gRPC is silent for 5 s |
| UDP gets through again after a silence | It returns to UDP |

A gRPC stream is kept for as long as its oldest message makes progress.

### States over TCP

Nobody waits for a [state that goes ahead](../docs/protocol.md#states-that-go-ahead), so it needs no parity. It goes by plain TLS and TCP, which costs a tenth of the CPU. The sockets use the receiver's gRPC port, and have threads of their own at both ends.

- They write only what the link's pace allows, after all that goes in datagrams. So they keep no queue on the uplink.
- If the pace has time to spare and no socket has room, the next message goes in datagrams, and more sockets are dialled. There are at most 64 to a zone and about 256 in all, and one that is idle for 10 s is closed.
- A socket is closed if a message takes over a second, eight round trips, and a second for each MiB. What it held goes in datagrams, and no socket is dialled for 1 to 60 s. So a drain goes on where TCP is blocked or slow.

States on their way take shares of a replica's heap limit, mostly off the heap: a quarter for those that the sender keeps, and an eighth for the sockets of each direction. Each route may have 64 MiB on its way, which is about 1 Gbit/s on a link of 340 ms.

### Packets and buffers

Packets have up to 1,200 bytes, and are never fragmented. After its handshake, a connection tries one packet of 1,448 bytes. If that gets through, messages of over 141 KiB use that size. If the path later stops carrying them, the link falls silent, and its next connection uses small packets.

One link has at most 21 MiB in flight, which is about 450 Mbit/s at a round trip of 340 ms. A process holds at most 96 MiB of messages that it has yet to read, and 64 KiB more for each connection.

No kernel setting is needed. A default socket buffer holds only 9 ms of traffic at the first pace, so eight sockets share each port. Four bytes after every QUIC packet number it, which chooses its socket and restores its order.

## The event loop

One thread, the event loop, runs a replica's TCP sockets, Raft and the state. It reads for up to 2 ms, and then makes as few entries and messages of that as it can. So batches grow with the load, and a single move waits for no timer.

- If the state takes over a quarter of the loop's time, as in a drain, it gets a second thread.
- Slow work has other threads: QUIC, [states over TCP](../docs/protocol.md#states-over-tcp), slow syncs, big entries, hardware keys, TLS handshakes, RocksDB's writes, and reads of history and of the sink's jobs.
- Other reads come after moves, and callers take turns. A stream gets the loop for half a millisecond at a time, so a flood does not delay the moves under way.
- Takeovers and standby copies get [the time in which no input waits](spare-time.md).
- A new process [warms up](../docs/servers.md#warming-up) on simulated moves, so that its first real ones run optimized code.

## Admitting moves

If 512 moves stay unanswered for half a second, [`Admission`](../core/src/main/java/custody/core/moves/Admission.java) lowers the bound on moves. The zone then takes as many as it answers in a second plus a round trip, and at least 1,024. Moves that wait for a silent site do not count.

## When a worker dies

A worker may have hundreds of thousands of jobs. [`Sweep`](../core/src/main/java/custody/core/workers/Sweep.java) reassigns them 2,048 to a command, and only as fast as they start again. Each gets its own Reassign record, and replays its last step. The sink confirms that from a hash in memory, and reads the ledger only if the hash differs or is missing.

## Replication

With three replicas, followers sign as they sync. So a commit and its signatures take one round trip. With five replicas they take two.

The leader needs only one of two followers, so the quicker gets each entry at once. The other gets them with its heartbeats, and syncs once for several. It is never more than 16 entries behind, and gets big entries at once. If the quicker is 10 ms late, the leader sends to both.

An entry may have 16 MiB. But big states enter the log in pieces, so that small moves can overtake them.

## Short of CPU

A replica measures how long it waits for a core. As that grows, it puts off warming up, waits longer before elections, and gathers commands into fewer log entries, up to 120 ms apart. A zone's leader that has been starved for seconds lets that gap reach 400 ms, if it gathers several callers' commands. Requested moves wait unsealed meanwhile, so their jobs pay on.

## Handovers

| The leader | Detail |
| --- | --- |
| Is stalled for a third of its time | It hands over within seconds. A shortage of CPU that the follower shares does not count. The stall must last 10 s or more if the follower gets under an eighth of the CPU that it asks for, or the geometric mean of both shares is under that |
| Is cut off, in either direction, from another site or from all of a site's workers | It hands over within seconds, or up to twenty times later if both are short of CPU. Replicas that each miss some zone's workers lead in turns of 10 to 20 s, so that every zone pays |
| Cannot use the sink's [database or storage](../docs/sink.md#when-the-database-fails) | It tries each healthy replica that can, once in five minutes. If it can still reach the database, it first finishes any backup |
| Is outside `leader_city` | See [Three cities](../docs/deploying.md#three-cities) |
| Is on a machine that several sites share, and another replica is preferred | The sites work out from the federation file how to spread their leaders evenly |

## Erasing states

| Where the state is | How it is erased |
| --- | --- |
| The log | A zone keeps its log for only 150 s |
| RocksDB's files | Every 150 s, the replica rewrites the files that hold erased states. That slows its disk, so a site's replicas take turns |
| A value file that the log no longer needs | At least each minute, the replica punches holes wherever no row points. That rewrites no other state. Freeing blocks delays the log's syncs, so it spreads the work over 1 to 10 s. A bigger zone takes longer |
| A value file with another hard link, or on a file system without holes | The replica rewrites the file |
| A replica that is being rebuilt | It purges its new rows in the same way. It drops its old rows after 75 s, or sooner if its disk is short. If no replica answers it for 75 s, it drops the new states too |
| A replica that was down or cut off | It erases once it is back, and has read through its rows |
| A replica that was removed | It erases everything as it exits, once a present member has confirmed the removal |

A replica that drops its old rows remembers where its log ended, and which members that named. So this does not count as a lost disk.

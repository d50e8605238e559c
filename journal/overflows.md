# Overflows, drains that share a link, and blocked UDP

**Problem.** Four faults of the [carrier](parity.md) had been seen and not explained, and drains through one link had only been simulated.

Simulated figures are from `CodedLinkTest` and `DrainsTest`. Drills are single runs on 20 cores of a shared 32-core machine, unless they say otherwise, with the kernel's limit for socket buffers at 4 MiB.

## An overflow fed itself

Small messages are not paced. What a full queue dropped of them came in runs, so it was learned as bursts, and each message then went out about 30 times. We simulated 6.4 Mbit/s of them from 40 processes on a link of 16, which
narrows for some seconds and then recovers. The table gives what they still offer it 20 to 40 s later, in Mbit/s.

| Added in turn | Narrowed to 5%, queue of 20 ms | The same, 300 ms | To 30%, 50 ms | To 35%, 300 ms |
| --- | --- | --- | --- | --- |
| Before, with the link narrow for 5 s; in the other rows for 10 | 192 | 188 | 187 | |
| Nothing is learned behind a queue, and the least round trip ages more slowly as more is lost | 48 | 23 | 19 | 21 |
| Loss of over 20% makes the process forget what it has learned | 11 | 6.2 | 8.1 | 18 |
| **A quiet link's first few losses already slow that ageing** | 11 | 6.2 | 8.1 | 11 |

The ageing matters because a queue that stands for 4 s otherwise passes for a longer route. It cannot simply stop: a drill's links go from 0 to 340 ms and begin to lose in the same instant.
A cap on parity, or a threshold of loss alone, was only reasoned about: either has a stable state in which parity keeps the queue full just under the threshold.

**Left.** With 150 senders of under three messages a second, one case still offered 18 Mbit/s with 12% late. Each sees too few packets to reach the threshold.

## Blocked UDP

The envelope that stalled while its reclaim crossed ([outside check](outside-check.md)) is explained by reading, and was not caught again as such. Each replica's address had to be silent for 9 s by itself, and its silence counted only from a call to it. So after a change of leader the
bulk lane, a stream of its own over gRPC, could wait out that time again, while the reclaim took the express lane. Now a stream that is on gRPC, or that a follower has answered by gRPC, waits for UDP no more, and the bulk lane never tries it.

The 9 s had guarded against handshakes that slow the UDP thread. But gRPC's handshakes fall on other threads, so it is tried after 2 s, and only the second QUIC dial still waits.

| A move every 15 to 25 ms, on a virtual machine of 8 cores | Slowest move |
| --- | --- |
| Before: UDP blocked mid-run | 9.9 s |
| Now: the same, and the receiver's leader killed half a second later | 3.8 s, and 4.3 s on a later commit |
| Later kills of either leader while it stays blocked | 0.23 and 0.51 s |

With UDP blocked from the start, nine zones spent 0.74 of a core on dials that could not succeed. A stream on gRPC now dials only its leader. That was not measured again.

## A cut on an idle route

Silence counted 3 s from about the last ping. Now a zone is silent once it has been unheard for 3 s and has owed an answer for 1 s. Among 40 zones that is at most 6 s after the cut, and 1 s after the first move that is sealed into it, where it was 3.
Pinging each route every second would add about 4 ms of CPU to a move, by our count of wake-ups, and the first move into a new cut can never be spared.

## Drains through one link

A link line with `"shared": true` gives its links one cap. The first real drain to 12 zones through 100 Mbit/s had a p99 of 858 ms for small moves, though the simulation passed. That had queued each backlog whole. A leader sends
four runs and waits, which never counted as a backlog, so twelve links each sent at the full pace. `DrainsTest` sends as a leader does. The table gives the share of small messages that are late, with all peers 340 ms away and 1% loss.

| | Out to 4 | Out to 12 | Out to 39 | In from 4 | In from 12 | In from 39 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4.2% | 1.7% | 3.2% | 5.5% | 1.4% | 1.2% |
| Links take turns, each charged at 200 Mbit/s or more | 5.1% | 6.4% | 5.5% | | | |
| Links take turns, each at its own rate | 3.1% | 1.4% | 1.9% | | | |
| Only: beside a backlog, small messages spread their parity as for bursts | 0.7% | 1.1% | 2.0% | 0.8% | 0.7% | 1.0% |
| **The last two together** | 0.3% | 0.2% | 0.1% | 0.8% | 0.7% | 1.0% |

Taking turns also shortened the drain to 39 from 20.5 s to 17 or 18. For drains into one zone we first called 600 KiB of waiting bytes a backlog. That passed in simulation and gave 805 ms in the drill, since a cold leader's runs come too far apart to queue.
With runs 25 ms apart the simulation agreed: 0.9% and 2.1% late from 12 and 39. Flagging top-ups after an overflow gave 0.5% and 0.9%. **Flagging a first flight of over 300 KiB** gave 0.1% for both.

The drill still gave 712 ms, and now its median was 250 ms late for over a second, in both directions, which no loss explains. After an overflow each piece was topped up with about a hundred parity shards, and we reckoned that repairing those kept the
receiver's UDP thread busy. The simulation charges nothing for arithmetic. A piece that lacks more than 64 shards is now sent again as data, and the next run gave 503 ms.

Two ways to be faster from cold failed the existing cases: a first pace of 400 Mbit/s, which would save a lone mebibyte 22 ms, broke four, and no limit on the first flight broke five beside it.

## A message that waited for ever

On separate machines in overload, a few messages took 20 to 50 s while newer ones took one. A message became late only when its line was looked at, and a line behind a busy one never was. Simulated, it took 40 s. Each late turn now looks at every line.

## After a cut

New moves took up to 1.2 s until the backlog had gone. We had blamed the carrier and the outbox. But what piles up in a cut was packed every 50 ms into calls of under 96 KiB, which the receiver's log takes for urgent. A stalled channel now gathers up to a second's worth,
and calls from before the end of a cut no longer make a route look behind.

A dial in a cut of half a minute was also repeated only every 750 ms, which a new leader added to its recovery. It now goes every 250. No gain from that showed in the runs below.

## A replayed packet

Netty notes a packet's sender before QUIC has authenticated it, and sends there. In `CarriersTest` a stranger's replay broke the stream until it was dialled again. `Recipients` keeps each connection to its first address. The price is that a NAT which changes a port costs a new dial.
Reading for the fuzz test also showed that each connection could hold 32 MiB, with no bound for all. 122,000 runs guided by coverage then found nothing.

## CPU

| Change | Why |
| --- | --- |
| Messages are encoded and parsed on the UDP thread | They were 6% of a draining leader's loop |
| The first parity shard is a plain sum, and none makes garbage | 7% of the sender's UDP thread, and 6% of the process's garbage |
| On clean links a row of packets goes to the kernel as one, and through the drill's gates too | Sending was a quarter to two fifths of that thread. Not on lossy links, where a filter on the sender would drop data and parity together |
| Netty's leak detector is off | 5 to 7% of the UDP threads in a drain |
| A wake-up prepares for 3 packets and reads once | It had prepared for 20, twice |

They were not measured apart, and **they did little for a quiet mesh.** Nine zones with a full-size zone's load each, on a virtual machine of 8 cores, had 1.06 cores in the UDP threads before and after, for 9% more messages. That is 9.4 ms a move. The same run over gRPC
had 0.46 more in its loops and network threads, so the carrier adds about 5 ms there, **and the floor of 3 is missed.** The profile is flat: a sixth in system calls, a tenth in QUIC, and the rest in cold Java code.

| Not built | Estimate | Why not |
| --- | --- | --- |
| The socket on the replica's loop | A third less | A drain's packets would cost the loop half as much again |
| Calling quiche without Netty's pipeline | Half | Its bindings are private |
| Fewer messages | Workers' payments are a third of them, and pings an eighth | Each delays something that has a floor of its own |

## Measured

Each figure is one run, while other work used the machine's remaining cores. To save a minute, these drills did not wait for every moved job's next payment, so they did not check it. Whole drills of blocked UDP, of a shared link and of the cut
with new moves passed on a virtual machine. The mix is 30,000 moves a minute between two zones, 340 ms apart, for 8 to 12 s after 8 s of warm-up. No gate lost a packet.

| | Before or midway | At 5a3ab33f or a commit short of it | Floor; target |
| --- | --- | --- | --- |
| The mix, p99: no loss; 1% | | 374; 379 ms | 500; 365 and 390 |
| The mix at 3% in bursts of 10 | 412 | 411 | 500; 390 |
| Twenty lone mebibytes at 1% and 500 Mbit/s: median, p90 | 446, 476 | 452, 488 | p90 600; 450 |
| `timeout-race`, all running after the heal | 2.95 s | **3.14 s** | 3; 1.5 |
| The same at 1% loss | | 2.40 s | 10; 3 |
| 50,000 through a cut of 15 s, at 340 ms and 1%: all running | 2.87, 2.95; 2.74, 2.92 | 3.22 s | 10; 3 |
| New moves there, back under 500 ms after | 2.5, 2.5; 2.0, 2.5 | **2.75 s** | 2 |
| Small moves' p99 beside 120 MB through 100 Mbit/s, out to 12 zones | 858; 485 | Not run again | 500 |
| The same, in from 12 | 854; 805, 712 | **503** | 500 |
| Those drains' seconds: out; in | 13.5, 12.8; 25.5, 17.9, 18.5 | In, 14.9 | |
| A drain of 100,000 over 2 ms, on 8 cores: QUIC; gRPC | 11.0; 8.6 s | 7.7, 13.0; 10.2, 10.3 s | No slower |

## Missed

- **The change after a cut gained little that these runs can show.** New moves still take 600 to 1,250 ms while the backlog is worked off, and those of the first second join it. Where they wait was not traced. We suspect the two leaders' loops.
- `timeout-race` without loss is on either side of its floor. On 8 cores the cut with new moves takes 6.1 s.
- Drains to and from 39 zones were only simulated: 160 processes on one machine measure its cores, not the link.
- Whether a short, clean drain is slower than over gRPC is lost in that machine's noise.
- At full size 40 workers' batches of payments can count as 40 backlogs at the sink. Each then gets a fortieth of the pace, which keeps it a backlog, and a batch takes 76 ms. No cure that was tried passed all the simulated cases.

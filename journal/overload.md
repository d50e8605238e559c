# Overload, and restarts under traffic

`Admission` has since given way to one window and one line for each destination: see [runs](runs.md).

**Problem.** At ten times what it can hold, a zone must refuse quickly, stay within its memory and recover.

```sh
benchmarks/overload 0-2 3 10 20    # the cluster's cores, the load's cores, the multiple, seconds
```

This gives two zones and a sink the launcher's JVM flags, and times a drain of 150,000 jobs. It then offers z01 ten
times that rate in an open loop, and 500 moves a second for 12 s after that. Calls are timed from when they were due.
The load has a core of its own, and its lag at p99 was under 10 ms (37 ms in the second row). It checks each answer, but
not the promises: `custody scenario overload` does that.

The cluster's 11 processes had 3 cores of a shared machine, whose speed varied almost threefold. Each row is one run, and
rows compare only at a like drain rate. Times are p50 and p99, in ms. *Late* is the second half of the flood.

| Version | Drain, a second | Flood, s | Refusals | Late refusals | Moves | Late moves | Recovery, s | Leader's MiB before, after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before, with a local cluster's flags | 4,303 | 10 | 1, 7 | 1, 5 | 17,766, 22,085 | 18,184, 19,293 | Over 12 | 664, 864 |
| Before | 1,722 | 15 | 2, 19 | 2, 17 | 12,484, 15,896 | 11,051, 13,475 | 11.3 | 413, 522 |
| Admission, first form, local flags | 5,480 | 10 | 2, 1,856 | 2, 1,520 | 5,282, 9,945 | 6,384, 6,391 | 3.8 | 749, 857 |
| And a busy peer is not a cut | 4,617 | 10 | 67, 1,908 | 129, 509 | 4,058, 6,486 | 742, 1,540 | 0.0 | 514, 484 |
| The same, profiled | 4,557 | 10 | 82, 1,763 | 129, 531 | 1,584, 5,217 | 745, 1,581 | 0.1 | 679, 472 |
| And the client sends less after a refusal | 1,697 | 20 | 2, 3,621 | 2, 2,191 | 10,727, 12,539 | 781, 1,810 | 6.2 | 638, 688 |
| And after the leader was far behind | 1,659 | 15 | 2, 7 | 2, 6 | 12,825, 15,735 | 11,863, 11,983 | 8.5 | 455, 534 |
| **And a growing, stale line is a flood** | 1,781 | 20 | 2, 2,504 | 3, 391 | 3,882, 10,735 | 750, 1,625 | 7.0 | 451, 450 |
| **The same** | 4,190 | 20 | 2, 821 | 2, 203 | 612, 5,543 | 561, 779 | 0.3 | 425, 414 |

Recovery is when the last move was due that was refused or took over 500 ms. In the 7.0 s run the last refusal came in
the first second, and handoffs of 300 ms then strayed over the line. In the last run the zone took 5,800 moves a second
late in the flood, so refusing cost it no throughput.

## Where the time went

- **Refusals were not slow at the median.** Earlier runs gave 0.4 to 0.6 s, with the drill on cores that other work shared,
  and itself up to 1.2 s late. With the load on a quiet core they take 1 or 2 ms, since the client makes them.
- **Moves waited in every queue at once.** The bounds add up: 20,000 unsettled on the link and 50,000 unsealed. The first
  run took in 72,430 moves, which was 17 s of work.
- **The slow refusals wait for the loop.** In a flood it ran for a fifth to a third of the time, and waited for a core for over
  half. Reading and refusing calls was over a third of its samples.

## Admitting by the wait

| Option | Verdict |
| --- | --- |
| Lower counts | What suits 3 cores would refuse the bursts that 28 take in half a second |
| CoDel: refuse while the head is late | Each time that the line emptied, a flood would fill it again before its head was late |
| Refuse the unsealed moves already in line | Shortens the first wait, but a burst just over the bound would lose half of itself |
| **Once flooded, allow each destination what it finishes in 500 ms** | Chosen: `Admission` |

Only the last was built. It does nothing until a flood has begun, so bursts and high steady rates never meet it. Runs
corrected it twice:

- Moves that wait out a cut must not count. The first form took any 2 s of silence for a cut, so a pause in the flood let in
  27,000 more. In a flood, silence must now last 5 s longer.
- On the slowest machine the client held back so much that the count was never passed, and moves waited 12 s throughout. So
  4,096 are enough if they have waited 3 s. The line must also be growing, or the moves behind a healed cut's backlog
  would be refused.

`timeout-race` offers 20,000 moves before its cut shows, so a wait begins a flood only as far as the destination was heard
during it. The table's runs precede that rule. We added it when that scenario had 29,658 refusals on 4 busy cores, but had
guessed wrong: all were the client's, for a leader that was far behind in reading. There were 26,638 with the rule, and 27,688 before any
of this work.

The leader's refusals stay on the loop, since only it knows whether a move is already sealed. Instead a client that has just met
overload leaves only 50 ms of calls unread, beyond the round trip, where it otherwise leaves 500. That took the median
late refusal from 129 ms to 2.

## What is still wrong

- **The start of a flood looks like a burst**, and is taken. Those moves wait for a burst's worth of work: 5.8 s at 4,200
  a second, and 10.8 s at 1,800.
- **Refusals' p99 got worse**, from under 20 ms to 0.8 and 2.5 s. Before, the loop took nearly every call that reached it, after
  seconds of waiting, and the client made the refusals. Now it refuses them, after the same wait for its turn. A refusal on the
  network threads would mend this, if they could know that a move is not sealed.
- A site that stalls without falling silent, while over 20,480 moves gather, counts as a flood.
- Floods have not been run on many cores, over long links, or from many clients.

## Why nothing was refused at first

Every queue in the leader had a bound. Yet `custody scenario overload` on 4 cores refused nothing, and its slowest move
took 81 s.

1. **The queue was outside the zone.** A stream was read only 32 messages ahead, and a client sends each call as it
   comes. So a busy loop took in calls about as fast as it finished them, and the rest waited in the client and in
   TCP, where nothing could refuse them. A stream is now also read 2 MiB ahead.
2. **The client hid refusals.** After 3 s it sends a call again. One copy's refusal proves nothing while another
   may take effect, so the client kept quiet and sent a third, and so on for ever. It now counts the refusals, and
   passes one on when every copy has had one.
3. **The line was too long.** The bound of 50,000 unsealed moves is meant for a silent destination. As a line for
   the zone's own turn it was many seconds' work, and all of it was looked over ten times a second. Such moves now
   have a plain queue of 16,384.

We found the second and third by reading, and were sure of them. Fixing them changed nothing: the slowest move
took 92 s. The first was the cause, and with it fixed 198,132 moves were refused.

## No second copies, and refusing in the client

Once the backlog passed 3 s, the client's second copies added to it. We weighed three cures:

| Option | Verdict |
| --- | --- |
| Hold a copy back while replies keep coming | A leader that stalls for 3 s still gets everything twice |
| Send a copy only once the leader is known to have read the first | Keeps the race below |
| **Never send a copy on a live stream** | Chosen |

A stream is TLS from end to end, so it loses nothing. The copies guarded against the drill's message-level proxy,
which no client's stream crosses. They were also unsafe. A refusal is not logged, so a copy that crosses a
`GAVE_UP` or `FORBIDDEN` on the wire is a new attempt, and can seal a move whose caller has just been told no. We
found that by reading, and never saw it happen. The price is that a leader must answer every request or end its
stream. Two lines used to drop their oldest caller: copies of one move, and callers waiting for a site's replicas to
change. They now refuse the newest, whose call really did change nothing. A newer description of the site always finds
room, since it may be the cure for a change that cannot finish.

The client also needs to know when to stop sending. A bound on unanswered calls cannot tell it, since 50,000 moves
rightly wait out a cut. So `Unread` puts an empty request after every 1,024 calls, which the leader refuses on
sight. With four of these unread, the oldest for 500 ms, the client sends no more: `exchange` is refused at once,
and `call` waits its turn. A count alone would refuse a healthy zone at 30,000 a second after one short pause. A time
alone would refuse every call during an election.

That limit was for the whole stream, so 52,000 moves towards a dark zone got moves to a healthy one refused whenever the leader fell behind. Each mark now
remembers how many calls to each destination went before it.

| Who is held back while the leader is behind | Verdict |
| --- | --- |
| Each destination by marks of its own | A flood spread over 39 zones would leave 39 times as much unread |
| Whoever holds more than is still free, as for bytes | A flood has overshot any limit by the time that its marks are late, and then nothing is free |
| Whoever holds more than the average | Thirty quiet destinations pull the average below a healthy, busy one |
| **Whoever holds at least half as much as the longest line** | Chosen. The longest line never grows, so an even flood is bounded too |

## Two hundred workers at one sink

With 200 zones and 20 million jobs on separate machines, a shard's leader filled its 4 GiB heap as the jobs made their first
payments. We first suspected the job cache, which had just grown to 1 GiB. But its followers have the same cache.

Every bound had been sized for one caller. Each stream could have 2 MiB and 32 messages parsed ahead of the loop, and a parsed
write is several times its size on the wire. Each worker sent its whole window of 4 MiB again whenever the sink was 0.75 to 3 s late.
So the further behind the sink fell, the more it had to parse and refuse.

To reproduce it, one JVM held 200 streams, each with the worker's real `SinkWrites` and 36,000 writes, against a sink with 3 cores for
each replica. The writes came to about 800 MB. One run each:

| | All answered after | Sent, MB | The leader's heap after a collection, at most | Its resident memory, at most |
| --- | --- | --- | --- | --- |
| Before | 45 s | 6,185 | 3.7 GiB | 4.3 GiB |
| One read-ahead budget for all streams | 45 s | 5,335 | 1.9 GiB | 4.6 GiB |
| And at most 256 KiB of copies out from each worker | 30 s | 1,722 | 2.1 GiB | 3.0 GiB |

The first change alone only moved the copies from the heap to the connections' buffers. About half of the 2 GiB is garbage that the
next mixed collections clear. A stream now asks gRPC for one message at a time, since credit that has been given cannot be taken back. We
rejected ending streams that are over the budget, because a worker sends everything again on a new one.

A review found that one budget of copies let refused periodic payments hold a lost first payment back for about 10 s, so each kind
now has its own.

## Memory that the leader never sees

A thousand creates of 1 MiB at once, on one connection, killed a replica although the leader takes only 48 MiB of them. They
died in gRPC's buffers, before they were whole. Each of a connection's 1,024 calls has a window of 16 MiB, and gRPC refills the
connection's own window by itself.

| Option | Verdict |
| --- | --- |
| Read only a few calls at a time | Bounds nothing: the others still fill their windows |
| A small window, or few calls | A big state would wait round trips, or moves would queue in the client |
| End a stream whose replies go unread, as before | Frees nothing: the status waits behind those replies |
| Charge each held-back stream a whole window | An honest flood from 200 clients would lose its streams, and send everything again |
| **Count single calls as their bytes arrive, and refuse past a share** | Chosen. Only a stream tracer sees those bytes |
| **Past a third of the heap in buffers, close the connection that holds most** | Chosen. The trigger is the pool's real use, so estimates only pick whom to blame |

Of those 1,000 creates 112 are now made and the rest refused, and the leader peaks at 626 MiB. With 400 of 4 MiB, 19 and 779 MiB.
Twenty-four streams that asked for 1,000 pages each and read none left it at 649 MiB after 36 s, with no connection closed.
So only `BuffersTest`, with a lower limit, has reached the second rule.

## More jobs than fit

Every replica keeps every active job in memory, so a zone that took too many lost all three, and again at each start. A count would
be wrong by a factor of twenty, since labels can take 6 kB. The leader refuses creates, and aborts arrivals, once the jobs' rows take a
quarter of the heap. In 1 GiB that was 45,359 jobs with the longest ids and labels. With the shortest, 770,000 were all taken, the leader
peaked at 912 MiB in the first 45 s of their drain, and the limit was not reached.

## Rolling restarts

`RollingRestartBenchmark`, run like [the growth benchmark](growth.md), sends 30,000 moves a minute from z01 to z02
with no link delay, and restarts one site's replicas 2 s apart. Each figure covers the 15 to 20 s that this takes, in
which the leader changes two or three times. The cluster had 10 cores. Every move was done, and the audit passed.

| Site restarted | SIGTERM, load 70 to 140 | SIGKILL, the same run | SIGTERM, load about 50 | SIGKILL, load about 30 |
| --- | --- | --- | --- | --- |
| The sender | 680, 903 | 1,906, 2,054 | 603, 754 | 604, 703 |
| The receiver | 499, 707 | 1,317, 1,565 | 510, 735 | 383, 467 |
| The sink | 519, 770 | 1,182, 1,420 | 153, 225 | 336, 482 |

Cells are p99 and the maximum, in milliseconds. With no restart they were about 110 and 130.

A leader that is stopped does hand over: by the logs, its heir led within 25 ms of its stepping down. But a zone's
p99 misses 500 ms. The worker took another 200 ms to connect. We guess that the rest is the new leader taking up
50,000 jobs in code that it has never run. [A later trace](failover.md) found that to be 300 ms on busy cores, and
halved it. On cores of its own the benchmark's p99 is under 150 ms.

## Counting moves until they are answered

**Problem.** With the line of unsealed moves [bounded by time](pacing.md#a-line-that-is-bounded-by-time), accepted moves still took 4 to 5 s in a flood.

The times in each reply showed that only a third of that was in the line. Even a Stop took 400 ms. There were two causes.

1. **The flood stood in the loop's only queue.** A stream is read 2 MiB ahead, which is about 12,000 requests. Every commit, report and verdict waited behind those. A client's stream now has a queue of its own (`SlicedQueue`), which gets a millisecond at a time.
2. **Up to 20,000 more moves waited after the line.** `Admission` counts a move until it is answered. It replaces `LineLimit`.

Moves went between two zones for 10 s, with no retries. The cluster had four cores of a busy machine. Each row adds to the first, and is one run.

| Offered a second | | Done | Their p50 / p99, s | The same, after the first 4 s | Another client's worst move, s |
| --- | --- | --- | --- | --- | --- |
| 20,000 | Before | 67,992 | 5.6 / 10.3 | 4.9 / 7.3 | 3.7 |
| | Slices | 48,970 | 2.5 / 7.5 | 2.1 / 4.5 | 1.6 |
| | Slices, and half a second of moves | 46,396 | 0.9 / 2.9 | 0.7 / 1.2 | 0.9 |
| | **Slices, and a second of moves** | 44,944 | 1.2 / 4.1 | 1.0 / 2.0 | 1.0 |
| 57,000 | Before | 79,876 | 5.5 / 10.1 | 4.2 / 7.4 | 2.5 |
| | Slices | 84,210 | 3.2 / 7.8 | 2.2 / 4.4 | 1.4 |
| | Slices, and half a second of moves | 59,057 | 1.4 / 3.2 | 0.7 / 1.6 | 1.1 |
| | **Slices, and a second of moves** | 70,396 | 1.3 / 3.6 | 1.2 / 1.7 | 1.3 |

**The flood gets 12 to 34% fewer moves done,** probably since batches are smaller. With half a second, a cold zone also refused a third of 3,000 moves a second, which it could do in 0.8 s each. So the limit is a second.

**Still wrong.** The first half second of a flood is taken as a burst. A refusal by the zone still waits for its turn on the loop, for seconds at the worst. Single calls over gRPC and HTTP are not sliced.

# Overload, and restarts under traffic

**Problem.** At ten times what it can hold, a zone must refuse quickly, stay within its memory and recover. Every
queue in the leader had a bound, so we expected that it did.

`custody scenario overload` offers one zone 50,000 moves a second for 5 s. We pinned the whole cluster to 4 cores of
a shared machine, where it does 1,300 to 3,500 a second. So these runs are 15 to 35 times over, on processes that
wait for a core. Each is one run, at its own load: only the large differences mean anything.

| Version | JVM flags, load average | Refused | Refusal p50, p99 | Slowest move | Peak memory |
| --- | --- | --- | --- | --- | --- |
| Before | local, 35 | 0 | | 81 s | 1,306 MiB |
| Shorter line, and the client counts refusals | local, 110 to 140 | 0 | | 92 s | 1,463 MiB |
| **And reading ahead (d3a07c4)** | local, 140 | 198,132 | 3.8 s, 5.9 s | 16 s | 911 MiB |
| **The same** | launcher's, 95 to 120 | 169,419 | 32 s, 35 s | 42 s | 1,075 MiB |
| And no second copy of a call still in line | launcher's, 50 to 65 | 208,871 | 8.5 s, 18 s | 35 s | 1,007 MiB |

The promises held in every run, and no process died. The zone held 250,000 jobs. The runs with the launcher's flags
used `drill --cluster`, with no link delay and the drill on other cores.

## Why nothing was refused

1. **The queue was outside the zone.** A stream was read only 32 messages ahead, and a client sends each call as it
   comes. So a busy loop took in calls about as fast as it finished them, and the rest waited in the client and in
   TCP, where nothing could refuse them. A stream is now also read 2 MiB ahead.
2. **The client hid refusals.** After 3 s it sends a call again. One copy's refusal proves nothing while another
   may take effect, so the client kept quiet and sent a third, and so on for ever. It now counts the refusals, and
   passes one on when every copy has had one.
3. **The line was too long.** The bound of 50,000 unsealed moves is meant for a silent destination. As a line for
   the zone's own turn it was many seconds' work, and all of it was looked over ten times a second. Such moves now
   have a plain queue of 16,384.

We found the second and third by reading, and were sure of them. Fixing them changed nothing, as the table's second
row shows. The first was the cause.

A bound on waiting time, as in CoDel, would suit a slow machine better than a count. We did not build it: a burst
fills the line before its head has waited long enough to show it.

## No second copies, and refusing in the client

Once the backlog passed 3 s, the client's second copies added to it. We weighed three cures:

| Option | Verdict |
| --- | --- |
| Hold a copy back while replies keep coming (the last row above) | A leader that stalls for 3 s still gets everything twice |
| Send a copy only once the leader is known to have read the first | Keeps the race below |
| **Never send a copy on a live stream** | Chosen |

A stream is TLS from end to end, so it loses nothing. The copies guarded against the drill's message-level proxy,
which no client's stream crosses. They were also unsafe. A refusal is not logged, so a copy that crosses a
`GAVE_UP` or `FORBIDDEN` on the wire is a new attempt, and can seal a move whose caller has just been told no. We
found that by reading, and never saw it happen. The price is that a leader must answer every request or end its
stream. It does, but for the oldest of over 1,000 waiting copies of one move, or of over 100 changes of site. Those
now time out, as calls that may have taken effect.

The client also needs to know when to stop sending. A bound on unanswered calls cannot tell it, since 50,000 moves
rightly wait out a cut. So `Backlog` puts an empty request after every 1,024 calls, which the leader refuses on
sight. With four of these unread, the oldest for 500 ms, the client sends no more: `exchange` is refused at once,
and `call` waits its turn. A count alone would refuse a healthy zone at 30,000 a second after one short pause. A time
alone would refuse every call during an election.

We did not move the leader's refusals to its network threads. Only the loop knows whether a move is already sealed,
and such a move must never be told that it changed nothing.

With the cluster on 4 cores and the drill on 4 others, a zone does 5,000 to 6,000 moves a second while it works off
its line. So we offered 55,000 a second for 5 s, with no link delay. Other work shared all 8 cores, and the drill's own
lag in sending counts in each refusal's time.

| Client | Load average | Refused | Refusal p50, p99 | The drill's lag, p99 | Slowest move | Usual latency again after | Peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, at 30,000 a second | 15 to 19 | 103,231 | 0.6 s, 1.0 s | 0 s | 6.5 s | 5 s | 633 MiB |
| Before | 34 to 50 | 221,974 | 7.5 s, 8.2 s | 0.1 s | 16.7 s | Over 15 s | 675 MiB |
| After | 27 to 43 | 230,780 | 0.4 s, 2.1 s | 0.5 s | 7.7 s | 6 s | 670 MiB |
| After | 20 to 48 | 229,393 | 0.6 s, 4.1 s | 1.2 s | 13.7 s | Over 12 s | 661 MiB |
| After | 33 to 41 | 230,001 | 0.4 s, 0.9 s | 0.1 s | 6.5 s | 5 s | 928 MiB |

The promises held in every run, and in a `minority` drill of 13,877 moves in which no call was left unanswered. The zone
held 275,000 jobs (150,000 in the first row), and the later runs also had newer servers.

## What is still wrong

- A call that is already on the stream waits for the leader's loop. So the slowest refusals take 0.9 to 4 s when the
  leader is short of CPU. They have not been measured on a quiet machine.
- A move that is taken in during the flood waits 5 s or more on 4 cores, since the zone's line is bounded by count.
- With the launcher's flags the starved cluster of the first table did less than half as many moves a second. The
  cause may be G1, or the cost of full inlining in 15 processes on 4 cores. We did not tell them apart.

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

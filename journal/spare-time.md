# Backlogs wait for spare time

**The problem.** A takeover of a million jobs [stalled its standbys' own moves](bugs/takeover-stalls-the-standbys-moves.md) for 14 s at p99. The floor is 1 s.

## The queue that they stood in

We took over 40,000 jobs of the usual mix by one standby, with all 15 processes on three cores, beside 60 moves a second. That gave a p99 of 11.4 s. [A patch](patches/trace-the-loop.patch) logged each second how long tasks and messages had waited. These are the longest waits, in ms:

| Seconds after the order | 1 | 3 | 6 | 9 | 14 |
| --- | --- | --- | --- | --- | --- |
| A task in the standby leader's queue | 287 | 246 | 625 | 342 | 274 |
| A client's message, until it was handled | 789 | 2,521 | 5,291 | 7,536 | 10,707 |
| A peer's | 616 | 2,440 | 5,045 | 7,117 | 10,060 |
| A worker's | 375 | 1,048 | 2,231 | 3,299 | 4,085 |
| Any message at the sink | 25 | 14 | 35 | 16 | 15 |

The leader's queue did not grow, but the streams' did. `OneAtATime` let each stream have one message in the queue, and put the next at its end. The queue held up to 24 reviews of 512 jobs, and each turn read states for its workers too. So a pass took about 300 ms, and a stream got three messages a second. The sink was not involved.

The same may explain a standby that handed over its lead because it did not hear a zone. A stream that has 2 MiB waiting is not read, and so not heard. We did not reproduce that.

## The design

| Option | Verdict |
| --- | --- |
| Slow the takeover to a fixed rate | It would be too fast for one machine and too slow for another. Only reasoned |
| Give each stream a slice of time, and not one message | Built. But a move passes the queue about ten times, so by itself it would still wait ten passes. Only reasoned |
| Sort all input by urgency | Log entries must keep their order, and a peer's stream mixes both kinds. Only reasoned |
| **Let a backlog's work begin only when no input waits** | Chosen. What that work causes, such as its entries, is ordinary input, so no more begins until that is done |

`Host.inSpareTime` has reviews, Starts, and the making, storing and erasing of copies. A slice runs in a turn of its own, so that no answer waits to be flushed behind it. Input that never pauses leaves it one turn in 16.
A worker also has at most 16 MiB of a backlog's Starts on their way, where it had up to 48. A Stop waits behind those.

The simulator runs a slice at once, unless a script holds it back.

# K24

**Found by** a reader of the project's own records (a model): four stalls that each showed once or twice, and were never explained. We tried three of them again, after [the fix to slow streams](big-start-never-reaches-worker.md), on four cores of a busy machine. None came back, which explains none of them. **The election is open.**

| What was seen | What we ran | Result |
| --- | --- | --- |
| An import of 60,000 jobs, with 680 ms to the sink, was stopped at 60 s after both zones had changed leader | That import, three times on one cluster | 22, 18 and 16 s, and no election |
| A slow leader led on for 12 and 15 s while another site restarted on its cores | A leader at a twentieth of its speed, once, with no restart beside it | It was replaced, and the slowest move took 0.1 s |
| Without UDP, an envelope took over 4 s after a change of leader | UDP blocked, a move, the receiver's leader killed, and another move, once | 2.9 and 0.4 s |
| An election with no fault, after a burst at full size | Nothing: it needs the whole machine | |

A tester (a model) met such an election once more, in a burst on three cores. In its logs a follower finds its leader again, so it had lost it, and 160 ms later the leader steps down. It leads again within 75 ms, two terms on.
That fits a follower which timed out and stood for election just as the leader was heard again. Why it timed out is not shown. We have no test of it, since we cannot cause it.

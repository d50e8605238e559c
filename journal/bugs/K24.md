# K24

**Found by** a reader of the project's own records (a model): four stalls that each showed once or twice, and were never explained. We tried three of them again, after [the fix to slow streams](big-start-never-reaches-worker.md), on four cores of a busy machine. None came back, which explains none of them. The election was later caused in a test, and fixed.

| What was seen | What we ran | Result |
| --- | --- | --- |
| An import of 60,000 jobs, with 680 ms to the sink, was stopped at 60 s after both zones had changed leader | That import, three times on one cluster | 22, 18 and 16 s, and no election |
| A slow leader led on for 12 and 15 s while another site restarted on its cores | A leader at a twentieth of its speed, once, with no restart beside it | It was replaced, and the slowest move took 0.1 s |
| Without UDP, an envelope took over 4 s after a change of leader | UDP blocked, a move, the receiver's leader killed, and another move, once | 2.9 and 0.4 s |
| An election with no fault, after a burst at full size | Nothing: it needs the whole machine | |

A tester (a model) met such an election once more, in a burst on three cores. In its logs a follower finds its leader again, so it had lost it, and 160 ms later the leader steps down. It leads again within 75 ms, two terms on.

## The election

MicroRaft's trial and stickiness are sound: a replica grants a trial only once its own timeout has passed. But a grant says what was so when it was sent. `NeedlessElectionTest` has three ways from there to a new term.

| How | Result |
| --- | --- |
| The leader stalls for a timeout, and one follower grants the other's trial. The asker then stalls, and the leader wakes. Replies and heartbeats come on different sockets, so the asker can act on the old grant with its leader's heartbeats unread. The other refuses the real vote, the leader steps down at the higher term, and the site is two terms on, as in those logs | Fixed. A grant is counted only once the sockets have been read again |
| While the library searches a follower's log, as throughout a copy, it sends nothing until it is answered, or for 400 ms. That is the election timeout, so such a follower timed out at the least delay, and would grant any trial | Fixed. It gets heartbeats as others do, and entries that it has not answered are not sent again with them |
| As the first, but the leader wakes while the asker is syncing its new term. This too ends two terms on | Meant. A majority had not heard the leader for a whole timeout, and a term cannot be taken back. The test shows a leader again within one more |

The first two failed before. The tester's logs fit the first and the third, and cannot tell them apart. Either needs a leader whose thread stalls for 400 ms.

**Turned down.** A second round of the trial, after which the same stall could come. And counting grants at the next tick, which adds 50 ms to every silent leader's replacement.

**Cost.** One more turn of the loop in an election, and ten heartbeats a second to a replica that is copying or away.

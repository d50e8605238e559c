# Sparing a slow receiver

**Problem.** A drain filled its link, but stopped jobs for 600 to 1,200 ms over at p99, where the floor is 200. Other moves and payments were as late. In every traced run the tail was at a receiver's log.

- **On separate machines** it followed [the receiver whose host withheld CPU](where-the-time-goes.md#the-newest-table). That zone still got its even share.
- **At a fifth on one machine** it was one spell of 6 to 9 s, in which [the shared disk slowed](slow-disk.md). Outside it, stops were at most 165 ms over at p99, and other moves 142. No collector paused for over 37 ms.

## Why the windows did not help

By reading, there were three reasons.

1. A window ignores its runs while it is under half full, and one that has grown may be several times what is in use. So the first cuts took nothing away.
2. The window for states ahead counts TCP's transit as the route's delay, which is about a second on a far route. It then shrinks by a third in a second and a half.
3. Small states had a window of at least 256 KiB, which carries a receiver's whole share of them.

## Options

| Option | Verdict |
| --- | --- |
| A shorter queue in the window for states ahead | With 80 ms in place of 150, the simulated drain took longer and its worst move was no quicker |
| Judge a receiver by the sender's own clock | Not built. A lossy uplink or a slow sender would make every receiver look late, and those are the zones that get drained |
| Try a late receiver last | Not built. Each route's window fills in turn, so it would still get its share of large states. It also does nothing when all are late |
| **The receiver says how long it took, and the sender limits that route's rate** | Kept, as [`Throttle`](../core/src/main/java/custody/core/moves/Throttle.java). It adds one field to an answer, and nine constants |

A receiver is late once the average of about four batches passes 40 ms plus twice its least. So one whose replicas are far apart is not late. The sender then does two things.

- **It rests the route** for as long as the receiver was late, up to a second. No job is stopped for it meanwhile.
- **It cuts the route's rate** by 30%, and lets it return as TCP's CUBIC does. Small jobs count too, each as 16 KiB. Cuts leave all drains about 40% of the uplink, but rests can take more.

Only states that go ahead are timed, so a drain of small jobs runs as before.

## In simulation

[`SlowReceiverTest`](../lab/simulator/src/test/java/custody/simulator/SlowReceiverTest.java) drains 3,000 jobs to two zones. A stalling zone takes up to 200 ms for half of its commits. These are single runs of the first form with a growing square, at 50 ms.

| | Before | After |
| --- | --- | --- |
| Jobs that a stalling receiver got, at 40 ms and at 340 | 910, 901 | 230, 339 |
| That drain's time, s | 13.3, 13.1 | 13.3, 12.7 |
| **Its time if both receivers stall, s** | 13.8 | **29.4** |

A throwaway harness drained 635 MB at 32 MB/s. For 10 s of that, both receivers shared a disk of 60% of that rate. Each row is one run, and the times are other moves' over their round trip.

| Form | The drain, s | p75; p90; p99, ms |
| --- | --- | --- |
| No throttle | 25.1 | 404; 630; 804 |
| Cut by 30%, and grow by the uplink's rate times the square of the time over 5 s | 27.7 | 34; 176; 534 |
| The same over 10 s | 27.3 | 34; 91; 534 |
| The same over 5 s, and late from 25 ms | 27.3 | 20; 86; 495 |
| Cut by 15%, and grow with the cube | 27.1 | 41; 130; 514 |
| **Cut by 30%, return within 1.5 s, and then grow** | 26.5 | 48; 131; 534 |

The last loses the least time, and a false alarm costs it least. **No form removes the first second's peak,** which sets the p99: what is already on its way arrives all the same.

**Wrong guess.** The least share was first a bypass: a drain below it ignored every limit. All of that share then went to the emptiest receiver, which was the slow one, and its queue came back.

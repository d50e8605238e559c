# Sparing a slow receiver

**We built a throttle for this, and took it out.** It shortened the tail on one machine, but met no floor that was missed, and lost the floors for time and share. [The patch](patches/throttle-slow-receivers.patch) has its last form, with its simulator test.

**Problem.** A drain fills its link, but stops jobs for 600 to 2,500 ms over at p99, where the floor is 200. Other moves and payments are as late. The slow jobs waited for a receiver's log, and on one machine for the sender's too.

- **On separate machines** it followed [the receiver whose host withheld CPU](where-the-time-goes.md#the-newest-table). That zone still got its even share.
- **At a fifth on one machine** it was one spell of 6 to 12 s, in which [the shared disk slowed](slow-disk.md). In two traced runs, outside that spell, stops were at most 165 ms over at p99, and other moves 142. No collector paused for over 37 ms.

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
| **The receiver says how long it took, and the sender limits that route's rate** | Built, as `Throttle`. It adds one field to an answer, and nine constants |

A receiver is late once the average of about four batches passes 40 ms plus twice its least. So one whose replicas are far apart is not late. The sender then does two things.

- **It rests the route** for as long as the receiver was late, up to a second. No job is stopped for it meanwhile.
- **It cuts the route's rate** by 30%, and lets it return as TCP's CUBIC does. Small jobs count too, each as 16 KiB. Cuts leave all drains about 40% of the uplink, but rests can take more.

Only states that go ahead are timed, so a drain of small jobs runs as before.

## In simulation

The patch's `SlowReceiverTest` drains 3,000 jobs to two zones. A stalling zone takes up to 200 ms for half of its commits. These are single runs of an earlier form, which allowed 50 ms and grew with the square of the time.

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

## At a fifth

The scenario was `evacuation --seconds 45`, on a quiet machine of 32 cores with one disk. Every run was checked, and kept its promises about payments and lineages. Each half of the table ran in this order, on a machine of its own.
Each build ran under its own drill, so 9e40831e had other JVM flags. Times are p99 in ms over, and a stop is for the worst size.

| Build | Seed | Time, s | Share, % | Stop | Other moves | Latest payment, s | Written for a byte | The disk alone, GB/s | Cores waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor | | | 75 | 200 | 150 | 1 | 5.5 | | |
| 9e40831e | 96301 | 42.4 | 64.7 | 518 | 297 | 0.72 | 8.0 | 0.6 | 59 |
| 473059e2 | 96301 | 34.6 | 79.4 | 974 | 1,079 | 1.57 | 5.1 | 1.7 | 12 |
| 9e40831e | 96302 | 43.9 | 62.5 | 586 | 520 | 0.86 | 8.0 | 1.7 | 7 |
| 473059e2 | 96302 | 35.8 | 76.6 | 1,256 | 1,387 | 1.86 | 5.2 | 1.6 | 10 |
| 9e40831e | 96303 | 41.5 | 66.1 | 777 | 490 | 0.83 | 7.9 | 1.5 | 9 |
| | | | | | | | | | |
| The patch | 96311 | 36.9 | 74.5 | 332 | 417 | 0.78 | 5.3 | 0.6 | 13 |
| 473059e2 | 96311 | 36.1 | 76.0 | 1,449 | 1,341 | 2.13 | 5.3 | 1.6 | 17 |
| The patch | 96312 | 45.4 | 60.5 | 468 | 638 | 1.23 | 5.3 | 1.7 | 5 |
| 473059e2 | 96312 | 37.3 | 73.6 | 2,551 | 2,166 | 3.51 | 5.2 | 1.7 | 11 |
| The patch | 96313 | 42.1 | 65.1 | 667 | 765 | 1.25 | 5.2 | 1.6 | 6 |

**473059e2's drain is the one that ships. It is faster than 9e40831e's, and its tails are worse.** The patch took the stops to a quarter or less on the same seed, and missed the share in every run.
Its build also had other changes since 473059e2, and its runs were not traced by phase. There was no time for a third run of 473059e2 in either half. One run of `sick-zone` was ended before its report, and `cut-off` was not run.

## A million jobs

These had the form of 0112d16c, which cut by 30% and grew with the square over 5 s. The form in the patch never ran at this size. There was no control run, and the hosts withheld more CPU than before.

| | Without | With the throttle |
| --- | --- | --- |
| Time through 1 Gbit/s, s. The floor is 200 | 157 | **203** |
| With no cap, s. The floor is 70 | 65 | About **115** |
| Jobs that the most starved receiver got | 245,000 | 52,000 |
| Stops, p99 | 562 | 576 |
| Other moves, p99 | 789 | 1,212 |
| CPU withheld from the four receivers' leaders, cores of 6 | 2.0, 0.3, 0.9, 0.1 | 3.2, 0.4, 1.5, 0.9 |

It did spare the starved receiver. But the drain said that it waited for its receivers 85% of the time, and the nearly sound ones did not take up the slack. Another run, whose sender was starved too, took 247 s.

## Wrong guesses

- **That a sound receiver is seldom 40 ms late.** We chose that limit with no measure of real storing times. The waits above suggest that sound receivers passed it often.
- The least share was first a bypass: a drain below it ignored every limit. All of that share then went to the emptiest receiver, which was the slow one, and its queue came back.

## What stands in the way

1. **Delay does not say whose it is.** A queue that the drain causes goes when it slows, and a host's stalls do not. The throttle slowed for both. Next, record real storing times, and try sparing a receiver only while another is clearly quicker.
2. **The first second of a slow spell sets the p99.** Each route's queue at the sender should be one that the zone can still hold back, and not the carrier's.
3. **Five percent of the jobs are enough to set a p99,** so a starved receiver must get almost none. Its leader could also hand over to a sound follower.
4. **At a fifth, 18 replicas share one disk,** which slows to less than a full link needs. A drain cannot keep both its share and short stops during such a spell.

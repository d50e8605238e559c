# K21

**Found by** a reader of the project's own records (a model). p99 was over 500 ms at full size on one machine, beside an uncapped drain, and for up to 12 s after a heal. **It is open** where no fault is behind it.

**The faults that we found are fixed.** A crowd that never broke up gave a p99 of 973 ms in one run of three, and a pace that stalls had cut stayed low ([K20](K20.md)). Workers' copies filled links after a heal ([payments-never-recover-from-a-cut](payments-never-recover-from-a-cut.md)).

**What remains** is, by [the records](../full-size.md#what-stays-missed), a machine that is full: in a burst the busiest zone's loop waited twice as long for a core as it ran. We tuned nothing, and did not trace the drain.

`custody scenario uneven` and `drain-storm --per-minute 0` show it, and [performance.md](../../docs/performance.md) has the figures.

## The 12 s after a heal

We repeated it on four cores: two zones 340 ms apart, 1% loss, 250 moves a second with the mix of states, and a cut of 30 s. The drill's proxies fell behind and lost about 1% more.

| After the heal | What had happened |
| --- | --- |
| 2.2 s | Every transfer that was sealed in the cut was running |
| 6 s | The small states that had waited unsealed were through |
| 17 s | So were the big ones, about 100 MB, and those asked for since |

A big state that was asked for just after the heal took 13 s, and each later second's took about one less. The leader's log puts nearly all of that before the stop, in the line for big states, where the job still pays.
That line is served in order of arrival, and moved in every second, at roughly 10 MB/s. So there is no lost wake-up: the time is the backlog over the spare throughput.

We had suspected signing, which the log shows at up to 2.7 s. By reading, that phase also covers the wait for room in the channel. Small states were signed in 70 ms at the same moment.

**Turned down.** New big states could overtake the backlog, as small ones do. That would only delay the moves that the cut has stalled, which have promise 4 to meet. It needs more throughput.

**Test.** `SpeedDrills.newMovesAreQuickSoonAfterAHeal` is marked as a known bug, and is run by name.
No test shows it, since tests judge no speed, and in simulated time work takes none. `custody scenario uneven` and `drain-storm --per-minute 0` do, and the figures are in [performance.md](../../docs/performance.md) and [figures-of-0.3.md](../figures-of-0.3.md).

## In 0.5.0

A leader that waits for cores now [lets commands gather](../short-of-cpu.md#bursts). One run of `uneven` then had a p99 of 443 ms, against 492. That is too few to close this.
A later one, [on a slower machine](../starved-leaders.md#at-full-size), had 1,523 ms in its first 21 s. Its late moves were all in one burst, and waited longest for their verdicts.
Two runs of this release had 693 and 485 ms, against 721 for 0.4.1. The host withheld CPU from the first. [performance.md](../../docs/performance.md) has them.

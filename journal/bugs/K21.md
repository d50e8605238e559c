# K21

**Found by** a reader of the project's own records (a model). p99 was over 500 ms at full size on one machine, beside an uncapped drain, and for up to 12 s after a heal. **It is open** where no fault is behind it.

**The faults that we found are fixed.** A crowd that never broke up gave a p99 of 973 ms in one run of three, and a pace that stalls had cut stayed low ([K20](K20.md)). Workers' copies filled links after a heal ([payments-never-recover-from-a-cut](payments-never-recover-from-a-cut.md)).

**What remains** is, by [the records](../full-size.md#what-stays-missed), a machine that is full: in a burst the busiest zone's loop waited twice as long for a core as it ran. We tuned nothing, and did not trace the drain or the seconds after a heal.

No test shows it, since tests judge no speed, and in simulated time work takes none. `custody scenario uneven` and `drain-storm --per-minute 0` do, and [performance.md](../../docs/performance.md) has the figures.

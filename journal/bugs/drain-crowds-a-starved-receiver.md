# A drain does not spare a receiver that is short of CPU

**Open.** No payment was doubled, lost or early.

**How it shows.** In [two drains of a million jobs](../where-the-time-goes.md#the-newest-table), the host withheld over a quarter of one receiving leader's CPU. That receiver still got about a quarter of the jobs. They stopped for 698 and 848 ms over at p99, where the best receiver's stopped for about 200.
The p99 of all other moves was over 840 ms, which breaks promise 5. A takeover of a million jobs also took it to 742 ms.

**Cause.** It is not traced. The time is in *cross* and *start*, so in the receiver's queues or its stalls. The window allows a queue of a fixed time, and may not shrink for stalls that come and go. `Spread` evens out bytes, whatever each receiver's delay.

**Next.** Stall one receiver for tens of milliseconds at a time in the simulator. Then try a window that follows the worst recent delay, and give its share to the others. Split other moves' p99 by route, to see whether only that zone's were slow.

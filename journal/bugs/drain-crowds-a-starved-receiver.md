# A drain does not spare a receiver that is short of CPU

**Open.** No payment was doubled, lost or early.

**How it shows.** In [two drains of a million jobs](../where-the-time-goes.md#with-one-pace-and-the-tcp-carrier), the host withheld over a quarter of one receiving leader's CPU. That receiver still got about a quarter of the jobs. They stopped for 698 and 848 ms over at p99, where the best receiver's stopped for about 200.
The p99 of all other moves was over 840 ms, which breaks promise 5. A takeover of a million jobs also took it to 742 ms.

It also shows [at a fifth on one machine](../slow-receivers.md#at-a-fifth), while the shared disk is slow. Other moves were then 1.1 to 2.2 s over at p99.

**Cause.** The jobs wait for the receiver's log. The drain's windows shrink too slowly and not far enough, and `Spread` evens out bytes, whatever each receiver's delay.

**What failed.** [A throttle for each route](../slow-receivers.md) spared the starved receiver, but made a million jobs take 203 s in place of 157, and stopped them no shorter. That note says what to try next.

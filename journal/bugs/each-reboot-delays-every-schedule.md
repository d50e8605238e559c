# each-reboot-delays-every-schedule

**Found by** the tester of a record of five lost sinks (a model). Rank 2. **Partly open.**

**How it showed.** Each recovery of a shard, and each reboot of most of its machines, made every schedule later for good. With a zone 340 ms away, four reboots cost 1.4 s. Once the sum passed a second, the date jumped to the wall clocks, and every `next_due_ms` with it. An earlier record saw that jump once, as 1,147 ms.

**Cause.** After an outage the shard goes by the lower of its own clocks and its zones' count. That count stands still on its way to a zone and back, so it was always the lower.

**Fix.** A zone sends its least round trip, and the shard adds that to the zone's count when it recounts.

**What is left.** Whatever a call takes beyond that round trip is still lost, which was up to 0.5 s for each recovery on a very busy machine. Going by the shard's own clocks whenever they are within a second would end it. But clocks that gain a little at each boot would then pay earlier each time, which `norDoManyRebootsThatEachGainUnderASecond` forbids. Left to try: note how far the wall clocks were from the count, and measure each call's own delay.

**Tests.** `LostCountTest.rebootsFarFromTheZonesLengthenNoDelay`, and a known bug beside it for the rest.

# drain-makes-payments-late

**Open.** **Found by** the project's own [evacuation drills](../measuring-evacuations.md).

**How it shows.** During a drain of big states, the latest payment is 2.3 to 13.9 s late, against a floor of 1.5 s. None is lost or doubled.

**Cause,** by reading. A job pays nothing from its stop until its start. A drain's window aims at a queue of 600 ms before the slowest stage, and adapts only once a run is done, so a busy machine or a narrow uplink makes that several seconds.

**It needs speed work:** a shorter queue would slow the drain unless its stages get faster. No fix was tried.

**In 0.5.0** the windows aim at 150 ms, and large states go ahead. The latest payment was 1.2 to 1.9 s late with a million jobs, and 1.6 to 3.5 s [at a fifth](../slow-receivers.md#at-a-fifth), against a floor of 1 s. At a fifth, stops were that long only while the disk was slow.

**Test.** `SpeedDrills.paymentsStayOnTime…` is marked as a known bug, and is run by name.

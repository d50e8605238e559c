# drain-makes-payments-late

**Open.** **Found by** the project's own [evacuation drills](../measuring-evacuations.md).

**How it shows.** During a drain of big states, the latest payment is 2.3 to 13.9 s late, against a floor of 1.5 s. None is lost or doubled.

**Cause,** by reading. A job pays nothing from its stop until its start. A drain's window aims at a queue of 600 ms before the slowest stage, and adapts only once a run is done, so a busy machine or a narrow uplink makes that several seconds.

**It needs speed work:** a shorter queue would slow the drain unless its stages get faster. No fix was tried.

**Test.** `SpeedDrills.paymentsStayOnTime…` is marked as a known bug, and is run by name.

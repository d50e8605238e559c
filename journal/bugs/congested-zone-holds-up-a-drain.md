# congested-zone-holds-up-a-drain

**Found by** a tester (a model), by reading, and then shown in the simulator.

**How it showed.** One destination's Admits were queuing for the sink. The drain's next job could go only there, and ten behind it that could go elsewhere did not move.

**Cause.** A job stays at the head of the line while its destination is only full. `Route.isStalled` ended that after 3 s for a full window, but not for congestion.

**Fix.** It counts both.

**Test.** `StuckZonesTest.norDoThoseForAZoneWhoseAdmitsQueueForTheSink` fails without the fix.

**Cost.** While a zone stays congested, the drain looks over its waiting jobs four times a second.

No tester has tried the fix.

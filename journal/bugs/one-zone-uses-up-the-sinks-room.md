# One zone uses up the sink's room

**Found by** the author of [the rules for room](../room.md) (a model), by reading.

**How it showed.** In the simulator, z1 sent instructions until the sink was short of disk. z2's creates and instructions were then refused too.

**Cause.** The sink had one level for all zones.

**Fix.** A zone must leave the others as much room as it has taken, up to 384 MiB. It has taken its waiting instructions or, if that is more, all that this leader has let it add since room became scarce. Each zone hears its own level, and `status` shows the worst.

**Test.** `SmallDisksTest.aZoneThatFloodsTheSinkLeavesRoomForTheOthers`, with a job that is paused and one that consumes.

**Cost.** A busy zone is refused up to 384 MiB sooner. A new leader forgets what was consumed, so such a zone can take half of the rest after each election.

**Turned down.** A fixed share for each zone would leave most of the disk unused, since few zones send much.

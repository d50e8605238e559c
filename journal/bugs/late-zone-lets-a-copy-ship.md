# A late zone lets a restored copy ship

**Found by** the tester of the sink's known leads (a model), on real processes.

**How it showed.** A snapshot was taken while the storage was away. The sink started on it, and the zone that knew better was 30 s late. The copy paid another zone's job after 10 s, and the true data then halted for good.

**Cause.** Any log that was not ahead of the shard ended the wait for every zone, even one that had long been behind.

**Fix.** A shard notes in its data while its log fails or is 5 s behind (format 6). Data with that note waits for every zone. Other data goes on without one zone, or fewer than half.

**Test.** `OffsiteLogTest.aCopyMadeWhileTheLogWasBehind…` and `onceTheLogHasCaughtUp…` each fail without their half. `coldsink.cc` breaks without `NotesLag`.

**Cost.** A cold start needs an excuse if two or more zones, and at least half, are dead. It also needs one for any dead zone if the log was behind.

**What remains,** and why a stop of the running shard was turned down, is in [the design](../what-a-log-proves.md#a-log-that-was-behind).

**The tester of the fix.** The tester of the sink's fixes (a model) tried cold starts with the storage away, and with one zone down. None needed a person. After a reboot beside a dead zone, payments resumed in 22 s, since the clocks' wait follows the gate's.

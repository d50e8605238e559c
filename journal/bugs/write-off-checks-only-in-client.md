# write-off-checks-only-in-client

**Found by** the tester of lost and restored zones (a model), on real processes.

**How it showed.** The sink was cut off from every zone for longer than the silence. The command refused to write off a running zone, but the same call over HTTP did it.

**Cause.** The shard counted silence while it heard nobody.

**Fix.** `Silence` counts time only while the leader hears at least half of the other zones in service, and it must hear them at the moment of the call too. Time adds up across cuts, so links that flap only lengthen the wait.

**Test.** `WriteOffStagesTest.aShardThatHearsNoZone…` and `norDoesItGoBy…` failed before the fix.

**Cost.** If more than half of the other zones are lost too, a write-off needs `force`.

**Turned down.** One witness would let a sink that is cut off together with one zone write off any of the rest. Asking for every zone would let two lost zones keep each other in service.

**What remains.** A federation of one zone has no witness. The client still asks the zones itself, since it may reach some that the sink cannot.

No tester has tried the fix yet.

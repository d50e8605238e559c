# elections-put-off-a-write-off

**Found by** the tester of lost and restored zones (a model), on real processes.

**How it showed.** The sink changed its leader while the command waited out the silence. The command said that the dead zone "may be running", and ended.

**Cause.** The client took any wait that had grown for a sign of life.

**Fix.** The shard says when it has heard nothing of the zone and has only yet to listen for long enough. The client then says so, and waits on.

**Test.** `WriteOffClientTest.itWaitsOnWhenANewLeader…` failed before the fix.

**That fix had a race,** which a second run of the script showed. If the command asked the new leader before any zone had found it, it heard that the shard might be cut off, and ended. For its first 10 s, such a leader now has the caller wait on too. `SilenceTest` fails without that.

**Cost.** None.

**What remains.** A shard that never keeps a leader for the whole silence needs `--force`. Neither the zones' reports nor a logged count shows that the last leader did not hear the zone just before it fell.

No tester has tried the fix yet.

# sink-revoke-misses-a-new-zone

**Found by** the tester of the operator's tools (a model). It needs no fault.

**How it showed.** The sink's root key was on a machine whose federation file was older than z02. `keys revoke-old-tls sink` exited with 0 there, and never told z02. The revoked certificate still worked at z02, which lost the sink at its next restart.

**Cause.** A change took "every site" from the local file. A zone's changes also get round by its adverts, but nothing else carries the sink's.

**Fix.** A change of the sink tells every zone that the shard itself knows. That covers `replica apply` and `replica remove` too.

**Test.** The end of `ReshapeIT.aZoneJoinsTheFederation`, which failed without the fix.

**Cost.** One more call for each change.

**Left.** A zone's own change still waits only for the zones in its operator's file, and names those. Any other hears by an advert.

**Its tester.** No tester has tried it yet.

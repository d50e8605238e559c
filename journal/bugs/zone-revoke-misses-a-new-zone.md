# zone-revoke-misses-a-new-zone

**Found by** reading (a model), as what [the sink's fix](sink-revoke-misses-a-new-zone.md) had left.

**How it showed.** With a federation file from before z04 joined, a change of z01 exited with 0 and never called z04. We showed that with `replica apply`. `keys revoke-old-tls` and `rotate-signing` end with the same step, so a zone that was down went on trusting what they had revoked.

**Cause.** "Every site" meant those in the file.

**Fix.** The command asks its zone for its peers. It gets any that the file lacks from the sink, and tells them too. If it cannot, it exits with 3.

**Test.** The end of `ReshapeIT.aZoneJoinsTheFederation`, which failed before the fix.

**Cost.** One more call. With an old file, the command also needs the sink's first shard before it tells any other site.

No tester has tried the fix yet.

# A worker with a badly named kind was ignored

**Found by:** the tester of payments by reading, and then a second tester (both models).

**How it showed:** A kind with a trailing space made the zone ignore the whole worker, which called itself ready.

**Cause:** The zone drops an inventory that it could not log, and the worker did not check its kinds.

**Fix:** The worker refuses to start, by the same `Limits.isName`.

**Test:** `JobLoaderTest.aKindThatNoZoneWouldTakeIsRefused`.

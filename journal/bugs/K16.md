# A stuck record could go unreported

**Found by:** a reader of the project's records (a model).

**How it showed:** Two jobs were retired a moment apart, the second at a shard that was cut off. After 10 s the zone reported no wait (in the simulator).

**Cause:** One record was timed at a time, and another was chosen only when some job next changed.

**Fix:** `ConfirmationWatch` keeps every wait, oldest first.

**Test:** `WorkersAndShardsTest.aRecordThatIsStuckIsTimedThoughOneBeforeItWasConfirmed`, which failed before.

**Cost:** One small object for each unconfirmed record.

**What is left:** The same note said that a leader's scrape misses a change of keys that other sites have yet to learn. Only a caller that asks every site can see that, as `status` does.

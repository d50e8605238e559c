# A slow copy of large states began again

**Found by** the script of [an earlier bug](slow-copy-turns-one-crash-into-outage.md), which failed at 18f13767 and 88c25d7e. No release had it.

**How it showed.** A replica was copying 40 MiB of states over a link that needs 100 s for them. After 75 s it dropped its old data, as it should, and then fetched everything again. Another replica had crashed, so the zone still did not serve after 161 s.

**Cause.** That drop reopens the copy, which keeps only what was flushed. RocksDB used to flush whenever states filled its buffer. Large states now go to value files, so the buffer never filled.

**Fix.** A copy flushes every 10 s. That also bounds what a crash costs.

**Test.** The same script passes: the zone served after 109 s. **The project has no test of this.**

# next-format-stops-sink-followers

**Found by** a reviewer of 0.3.1 (a model), by reading. It was then shown on real processes, with `Committed.FORMAT` raised by one.

**How it showed.** Once a replica of the newer build led a shard, a follower exited with "the log has entries of format 5", and payments stopped. No user of 0.3.1 could meet it before the next release.

**Cause.** A shard had no logged format. Its leader took the existence of a note to mean that every replica ran its own build, and stated its build's newest format in every entry.

**Fix.** Each site has one logged format, which its entries state and only `finalize` raises. See [formats](../formats.md).

**Test.** `FinalizeTest`, and `RollingUpgradeIT`, which runs 0.3.1 beside this build. The planted bug `newest-format-stated` puts the old behaviour back.

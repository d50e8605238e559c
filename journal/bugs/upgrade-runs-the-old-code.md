# upgrade-runs-the-old-code

**Found by** the tester of operators' tools (a model), who saw by reading that the start-up cache is not always made again. Its fixer (a model) found the harm.

**How it showed.** A release was unpacked over another whose cache was newer than the new jars' build. The launcher kept that cache, and Temurin 25.0.3 then ran the old release's classes from it, with no warning.
This was seen with the real launcher and two one-line releases. In a real upgrade the old classes would run beside any that only the new jars have.

**Cause.** The launcher took a cache for fresh if it was newer than every jar, but `tar` gives a jar the time of its build. We had assumed that the JVM refuses a cache whose jars have changed.

**Fix.** The launcher stores each jar's name, size and time beside the cache, and uses the cache only while they match. A cache of an earlier release has no such list, and is not used.

**Test.** `StartUpCacheIT`, which printed the old release's name before the fix.

**Cost.** One `stat` at each start. A copy of an installation that does not keep the jars' times makes its cache again.

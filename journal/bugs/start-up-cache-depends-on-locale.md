# start-up-cache-depends-on-locale

**Found by** the tester of the fixes to calls and evidence (a model). Rank 3. It was never released.

**How it showed.** Each change between two locales made the launcher remake its start-up cache, which took 30 s.

**Cause.** [The fix for upgrades](upgrade-runs-the-old-code.md) compares a list of the jars as text, and the shell sorts names by the locale.

**Fix.** The list is sorted by bytes.

**Test.** `StartUpCacheIT.aLocaleThatSortsTheJarsAnotherWayKeepsTheCache`, which makes a locale of two letters with `localedef`. It fails without the fix.

**Cost.** None.

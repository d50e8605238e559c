# highest-version-escapes-write-off

**Found by** the tester of keys and evidence (a model).

**How it showed.** A zone signed a description of the highest version. Its write-off then exited 2 after changing the sink, listed nothing, and left its certificates good.

**Cause.** [A write-off was a flag in a description](../deciding-a-write-off.md). It relied on having a higher version than any other.

**Fix.** In `Directory`, and so in files, a write-off wins at any version.

**Test.** `FederationsTest.theHighestVersionIsWrittenOffLikeAnyOther`.

**Cost.** None.

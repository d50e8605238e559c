# down-misses-a-cluster-that-was-moved-aside

**Found by** the tester of the fixes to evidence (a model). Rank 3.

`down` stopped nothing, and exited 0, once a second cluster had been made at the path from which the first was moved. [down-stops-nothing-through-a-symlink](down-stops-nothing-through-a-symlink.md) has the account, since its first fix missed this.

**Test.** `DownIT.stopsAndErasesAHomeThatWasRenamedAndIsNamedThroughALink`.

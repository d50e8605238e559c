# Tests changed with the evacuation's bottlenecks

| Test | Old claim | New claim |
| --- | --- | --- |
| `PaceTest.hugeStatesLeaveLastAndTheOtherSizesTogether`, now `allSizesOfStateAreSpreadOverTheDrain` | Every huge state is sealed after every medium one | Over an eighth of the medium states are sealed before the first huge one, and between any two. The claim about small states is the same |
| `ProposalsTest.aBacklogOfBigStatesFillsItsEntries` | Two big states put three full entries in flight | They put in flight all pieces of the first, in full entries |

A second reader (a model) checked the rows of `PaceTest` and `ProposalsTest` against `git diff 7ff824f7 40cea425`. Each tests a replaced rule as strictly. `PaceTest` also has twice as many small and medium states as before.

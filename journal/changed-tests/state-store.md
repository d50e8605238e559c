# Tests changed for the store of states

No claim was dropped. Three tests were given more cases, which changes what their seeds draw.

| Test | Old claim | New claim |
| --- | --- | --- |
| `StatesTest`'s random play | Rows do not depend on when they are written, for states of 0, 40 and 3,000 bytes | The same, with 1,000 and 5,000 bytes too, and a zone that is finalized half way |
| `CopySimulationTest` | A copy equals its source after a crash at any step | The same, and each write also puts or deletes a large value |
| `CopyTest` | It counts the bytes of RocksDB's tables | It counts value files too. There are none unless `-Dnotes.large=true` is given |

A second reader (a model) checked this list against 0.3.1. No assertion of these three tests was removed or loosened.

`LargeValuesTest.aNewFileThatIsMostlyLiveIsSweptOnceItIsNoLongerNew` was deleted in c0983f5e, and not listed. It claimed that the sweeper leaves a new file alone at first, and that rule went with it. No release had either.
Another second reader (a model) found that `erasingAValueFreesItsRoomAndRewritesNoOther` keeps its other claim: a sweep erases a deleted value, and keeps the rest.

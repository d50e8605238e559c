# Tests that changed when calls began to expire

| Test | Change | Why |
| --- | --- | --- |
| `FinalAnswersTest.norDoesOneThatArrivesLongAfterItsCallerGaveUp` | It lost `@KnownBug`. Its caller gives up 4 s into the same 120 s | Its caller never gave up before, since the simulator's calls had no timeout. The assertion is the same |
| `CustodyClientTest.aCallThatIsPutOffAndThenTaken…` | It expects "may have taken effect" for "may still take effect" | The message changed with the rule |
| `ConsoleAlarmsIT.showsADispute…` | The console's timeout is an hour, and was 5 s. It also expects a forgotten job | Stricter: a lookup of a forked lineage that waited out its timeout used to pass |
| `ReleaseCheckTest` | Its leader takes an `Answer` | Only the signature changed |

# Tests that changed when calls began to expire

| Test | Change | Why |
| --- | --- | --- |
| `FinalAnswersTest.norDoesOneThatArrivesLongAfterItsCallerGaveUp` | It lost `@KnownBug`. Its caller gives up 4 s into the same 120 s | Its caller never gave up before, since the simulator's calls had no timeout. The assertion is the same |
| `CustodyClientTest.aCallThatIsPutOffAndThenTaken…` | It expects "may have taken effect" for "may still take effect" | The message changed with the rule |
| `ReleaseCheckTest` | Its leader takes an `Answer` | Only the signature changed |

A second model compared each with its old form, and found each as strict. The read's message in `CustodyClientTest` is checked more strictly. `FinalAnswersTest` no longer covers a caller that never gives up, whose call may rightly take effect.

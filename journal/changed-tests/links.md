# Changed tests: links

| Test | Old claim | New claim |
| --- | --- | --- |
| `CodedLinkTest.norOneThatNeverLetsUp` | It fails, as the known bug K26 | It passes, with the same bounds |
| `RecoveryTest.aLinkThatHealsAsATrialBeginsHasStoppedLaggingByItsEnd` | It fails, as a known bug: a healed link still lags when the stream decides, at the trial's end | Now `aLinkThatHealsAsATrialBeginsStopsLaggingBeforeItsDetour`. The stream decides later, and by then the link no longer lags. It has seven cases, where it had one |
| `UplinkTest.aDrainFillsItAndNothingWaitsLong` | The sick case lasted 40 s, after it had failed at 10 | Every case lasts 10 s again. It has both bounds that it ever had: on each route's p99, and on 1% of all routes' messages. It runs with small packets and with large ones |
| `CodedLinkTest.lossCostsTheMixNoRoundTrip` | It holds on seed 1 | It holds on seeds 1, 2 and 3, with the same bounds |
| `CodedLinkTest.everySizeArrivesWholeThoughAThirdIsLost` | With small packets | With large ones too |
| `SharedConnectionTest.aDialThatHasWaitedOutACut…` | It fails, as a known bug | It passes, and also bounds a dial's hellos |
| `CarriersTest.aLinkThatHealsDuringATrialStaysOnUdp` | It failed as a known bug in 0.3.1, and was then [deleted](fast-tests.md) | It is back, with 1 MiB in place of 4. A stream that has had its answer must stay on UDP. One that leaves sooner, as a starved machine may make it, must have waited out the link's time to recover |

A second reader (a model, who did not write the congestion rule) checked the first two rows, and the transport's rows in the other lists, against `git diff b6e5f822 -- transport/src/test`. That reader wrote the last five rows, so those have had no second reader.

- `UplinkTest` had been weakened twice after it failed, and neither change was listed. First its bound on each route became one on all routes together. Then that was undone, and its sick case was made four times as long. The system is now [fixed](../bugs/late-start-of-a-drain.md).
- `CarriersTest` was weaker. Its simulated replacement passes even if the stream skips the wait, which is the whole fix. The restored test failed when we took the wait out.
- `CodedLinkTest` was as strict. Its refactored helper sends the same messages at the same times.
- `ProtocolTest` lost a case together with its code, and [that is listed](formats.md). No other claim was changed or deleted.

Another reader (a model) checked the last five rows against `git diff 7ff824f7 40cea425 -- transport/src/test`. None is weaker, and no changed claim is missing.

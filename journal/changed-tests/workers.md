# Tests changed with the groups of jobs and the fair sink

| Test | Old claim | New claim |
| --- | --- | --- |
| `ScheduleTest.soDoesOneThatStartsInAZoneWhichHasYetToHearThatTheyWereSetForward` | The job pays within 5 s once the sink's held messages arrive | The same. Relayed answers are held too, so that no peer brings the date sooner |
| `SinkWritesTest.aBacklogIsBoundedInFlightAndAnArrivalOvertakesIt` | Under 1 MiB and a batch is in flight | The same. Only the constant's name changed |
| `EarlyWritesTest`, `WorkerCoreTest` | | The same. One passes a zone's name, and the other names a constant that moved |

A second reader (a model) compared these rows with the difference from 0.3.1, and with each commit that made the groups and the queues. None of them is weaker, and no changed test of 0.3.1 is missing.
It also read three helpers of tests, and found none weaker:

- `PaymentChecks` gets a job's first state and first due time from `History`. The formula is the same.
- `RoundTrips` became `Links`, whose two floors are computed as before.
- `PayingSink` no longer plays replicas of 0.3.0. A restart now keeps the skew of the monotonic clocks, which is stricter.

## Changed with the new windows

| Test | Old claim | New claim |
| --- | --- | --- |
| `LogWindowTest` | In a model, a window that follows commit times keeps the log busy and its queue short | That rule is gone. Through the real leader, the bytes ahead of another zone's payment follow the replicas' round trip, up and down |
| `SinkLeaderTest.aZonesPaymentOvertakesAnotherZonesFlood` | The payment is among the first 10 replies, of over 400 | It is among the first 11. **That is weaker by one,** since the window is now 512 KiB, and began at 256 |
| `ModelSink` | | The same. It keeps only the parts of a write that it compares |

A second reader (a model) checked these three rows against `git diff 7ff824f7 40cea425`. They are accurate, and `ModelSink` compares all that it did.
`LogWindowTest` now bounds the bytes ahead of a payment from both sides, which covers the looser count in `SinkLeaderTest`. No test now shows that the window keeps the log busy. Only [measurements](../fair-sink.md) bear on that.

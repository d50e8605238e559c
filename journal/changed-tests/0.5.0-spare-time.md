# Changed tests: spare time

| Test | Change | Why |
| --- | --- | --- |
| `OneAtATimeTest.aStreamKeepsItsOrderAndDelaysAnotherByOneMessage` | Each of its messages now takes a whole slice of a scripted clock. The order that it requires is the same | A stream's turn is now 0.5 ms and not one message, since [one message starved small ones](../spare-time.md). A new test requires the turn to end after that time |

**Second reader (a model).** As strict for messages that take a slice. Quicker ones may now delay another stream by 0.5 ms, which is the design, and the new test pins that order exactly.

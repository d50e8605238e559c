# Changed tests: trying the recoveries

| Test | Old claim | New claim |
| --- | --- | --- |
| `AuditIT.departuresNoticeALeafThatIsLeftOut` | Four lies, told in every reply, are each noticed | The same lies, told in every page of records. `departures` now also asks the zone whether it was restored |
| The simulator's `Books.onLostStep` | A lost step that is not in doubt is paid again, by the job's present version | An imported step is not paid again, and keeps the version that paid it |

A second reader (a model) checked both rows against their commits. Neither is weaker. `Books` takes a line with no hash for an imported one, and every step that a worker pays has a hash.

That reader changed one more test, which nobody else has checked. `RecoveredSinkTest.aSecondVerdictDoesNotHide…` recovered a zone while the off-site log was away, which [now waits](../bugs/forgotten-record-is-lost-with-the-sink.md). It lets the zone read unshipped heads, and so keeps its story and its assertions.

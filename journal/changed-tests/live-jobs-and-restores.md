# Changed tests: live jobs, and noticing a restore

| Test | Before | Now |
| --- | --- | --- |
| `RunbookIT.aJobIsDisputed` | Its zone missed its restore by rotating its keys first | That zone now notices. So it restarts after the rotation too. Its claims are the same |
| `CustodyClientTest`'s scripted sink | Its heads looked like those of 0.3.1 | They are marked `guarded`, so no extra call takes the next scripted reply |
| The seeds' `Timetable` | No job may be late for a clock that was set | A live job may be, by as much as clocks were set. Other jobs are judged as before |
| `ConsoleIT`, with a silent zone | Its job's lineage is incomplete | It verifies from the sink, and is incomplete once the sink is silent too |
| `ConsoleAlarmsIT` | A forgotten job's lineage is broken | It verifies from the sink. The forked job's is broken |
| `AnsweredCallsTest` | Every call is checked for late copies, unless it changes nothing or has a serial, a hash or a step | The same rule. `QueryJob`, `AddInstructions` and `ReportSteps` are such calls |
| `HttpFrontTest` | A create's exact JSON | The same, with its two new fields |
| The simulator's zones | They missed a big command if one entry had several of its pieces, and so did not check it | They see it |

Two cases of `RecoveredLiveJobTest` pause or resume a job while the storage is away. They no longer expect an acknowledgement, which [must not come then](../bugs/pause-is-lost-with-sink-and-zone.md).

A second reader (a model) checked these rows against the changes since 0.3.1, and found them true.

- The list leaves out that `ConsoleAlarmsIT` no longer expects the badge "jobs disputed". A site shows only its worst problem, which is now "zone restored". The test still expects the text "1 job in dispute".
- `Timetable` is looser for live jobs than it sounds, since it adds up every change of any clock in the run. It stays so, because such a job waits for the date too, and a change after its last step can rightly delay it.

Another second reader (a model) checked the note on the two cases of `RecoveredLiveJobTest`. Only the wait for the acknowledgement is gone from each.

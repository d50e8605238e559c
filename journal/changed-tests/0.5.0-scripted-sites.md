# Tests that changed as new calls arrived

A second reader (a model) has checked each against its diff.

| Test | Change | Why |
| --- | --- | --- |
| `ScriptedSites`, `ScriptedZone` | Their scripts no longer get `GetSites` | A client sends it by itself, at any time. It failed `JobClientTest` once |
| `OffsiteLogIT.aLostLogHolds…` | It adds the payments' ids to the rebuilt rows before it compares them | Ids are computed for a listing, and are not stored |
| `AnsweredCallsTest` | `REPLAY_COPY`, `READ_JOB` and `JOB_HISTORY` count as reads | They change nothing. A second reader (a model) agreed |
| `ManualLinksTest` | Its check moved to `Manual` | The package's manual is checked too |

| Test | That reader's verdict |
| --- | --- |
| `ScriptedSites`, `ScriptedZone` | As strict. Every call that a test makes still reaches its script and its counts, and no test asserted on `GetSites`. `ScriptedZone` leaves it unanswered, and the client drops it after 2 s |
| `OffsiteLogIT.aLostLogHolds…` | As strict. The stored tag and every other field are still compared. The old comparison could not pass once a listing had ids |
| `AnsweredCallsTest` | As strict for those three. `Deliver` and `DropInstruction` are left out too, as [another list](0.5.0-delivery.md) says |
| `ManualLinksTest` | As strict. The patterns, the pages and the folders are the same |

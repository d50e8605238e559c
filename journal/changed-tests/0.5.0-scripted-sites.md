# Tests that changed as new calls arrived

No second reader has checked these, except where it says so.

| Test | Change | Why |
| --- | --- | --- |
| `ScriptedSites`, `ScriptedZone` | Their scripts no longer get `GetSites` | A client sends it by itself, at any time. It failed `JobClientTest` once |
| `OffsiteLogIT.aLostLogHolds…` | It adds the payments' ids to the rebuilt rows before it compares them | Ids are computed for a listing, and are not stored |
| `AnsweredCallsTest` | `REPLAY_COPY`, `READ_JOB` and `JOB_HISTORY` count as reads | They change nothing. A second reader (a model) agreed |
| `ManualLinksTest` | Its check moved to `Manual` | The package's manual is checked too |

# Leads in the client and the commands

**Found by** three testers (models), by reading. A test that fails without the fix shows each of these.

| Bug | Fix | Test |
| --- | --- | --- |
| `job skip` looked for a failed job only once. A worker that already had the instruction failed just after, and the job stayed failed | It waits for a step that may be under way, for up to 15 s | `UnknownAnswersTest.aSkipStartsAJobAgain…` |
| `query`, `pause`, `skip` and a history waited out their timeout at a dead zone, though the job was taken over | They ask the sink meanwhile, as `send` does | `UnknownAnswersTest.aCallToADeadZone…` |
| A rotation from a machine with a fast clock let the old keys certify until that date | The replicas' clocks bound it | `KilledChangesTest.aFastClockHere…` |
| `ledger archive --accept-lost-files` said nothing of lost records | It counts their bundles | `TakenRecordsTest` |
| Over HTTP, eight readers of `ListPayments` held up every `GetHeads` | It has its own turns | `HttpFrontTest.readersOfPayments…` |

Two more were read again, and need no fix:

- `drain undo` with no id sees only the last 20 drains that ended. If none of those moved a job, it asks for the id.
- `lineage departures` counts a job's Takeovers by its epoch, and exits with 3 if it cannot read one.

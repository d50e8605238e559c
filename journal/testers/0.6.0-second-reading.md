# A second reading of the tests that 0.6.0 changed

This was done by a second reader (a model), by reading the changes since 49970280, and nothing was run.

| What changed | Verdict | Why, and what would restore it |
| --- | --- | --- |
| `LentStateTest`, the end of a loan | **Weaker in one limit, with cause** | A loan with no copy may last 77 s, where it was 45. That follows the new loan of 75 s, and the promise of five minutes is unchanged. The journal's worst sum is now 295 s of 300, and this test sees only the row. A test of the disks after a full loan would close that |
| `LentStateTest`, the rest | Stricter | It has four elections, a cut of a minute, and erasure within 10 s of a copy. The case that is still open is marked as a known bug |
| `MistakenRestoreTest` | As strict, with `SnapshotTest` | Its assertion is the same. It no longer needs an answer, and waits 30 s where it waited up to 180. `SnapshotTest` now requires the answer that the outcome is unknown |
| `DeliveryTest.aJobThatTheBankKeepsFailing…` | **A little weaker** | The oldest undelivered step had to be under 1,000 ms old. It must now be within 900 ms of the newest payment. Jobs pay every 500 ms, so that can allow about 1,400 ms. Compare with the sink's present time, and keep 1,000. Its checks of the delayed job are new |
| `DeliveryTest`, the rest | Stricter | Seeds 1 to 12 keep their settings, and three are added. The helper names all zones, and a new test requires a refusal if one is missing |
| `DelivererTest` | Stricter | Two known bugs must now pass, with the same loads and limits |
| `HttpBankTest` | Stricter | Two known bugs must now pass, with more statuses. A rate limit needs an exact result |
| `ExpiredCallsTest` | Stricter | A late instruction must be turned away, where a warning was enough. The warnings in a cut stay. The check of a caller who still waits has its own test |
| Four deleted tests of 0.4.1 | As strict | No stream runs to such a leader. `ProtocolTest` requires that for four callers, and that 0.5.0 still connects |
| The script `upgraded-federations-share-payment-ids` | **Weaker** | It now passes on a refusal, with no ids to compare. That is right for a new delivery. But the bug is still open for one that 0.5.0 began, and the script no longer shows it. `OldRecordsTest` shows only the cause. Add a case that begins delivery on 0.5.0, and expect it to fail |
| The four other changed scripts, and `optools.py` | As strict | Only their set-ups changed |
| `SimulationTest`, `FailingSeedsTest`, `UnshippedStepsTest` | Stricter | All 500 seeds run. The list of changed tests still says that five stop early |
| `SavedAgainTest`, `TakenRecordsTest`, `RecoveryIT` | Stricter | They have more cases or assertions |
| `JobLoaderTest`, `FingerprintsTest`, `ConsolePagesIT`, `GrpcFallbackTest`, `StarvedLinksTest`, `DeliveryIT` | As strict | Their old cases changed only in helpers, arguments or wording |
| The planted bug `takeover-answered-before-shipped` | Stricter | Only the assertion that it aims at may catch it |
| The record: `a_finished_undo_left_nothing_unnamed` | **Weaker. An excuse that fits an open bug** | It still skips arrivals that a restored zone forgot. The bug's file admits that, and the list of changed tests does not. Take the excuse out, and let the check fail as a known bug |
| The record: `drain_ends` | **Weaker, narrow, and not listed** | A written-off zone's drain with unsettled moves has no final list, so three checks skip it whole. The count of moves that its watcher got needs no list. Keep that check |
| The record's other checks | Stricter, or judged by other readers | The excuses for 0.4.1 are gone, and two others are narrower. Exact checks now run in disasters |
| The drill | As strict | It only says which lines it waits for |
| `promises.md`, `limits.md` | Unchanged | No promise gained an exception |
| `README.md` | Sound | The issues that it drops are fixed, and it adds some |
| The deleted issue of a drained zone with jobs sealed to it | **A part is still open** | Its file says that nobody knows of a Seal that only a stopped sender has. That job runs nowhere until both zones are up. Keep a narrower row |
| The deleted issue of old files that renew revoked certificates | **A part is still open** | Its file says that the command still issues them if no site answers. Keep a narrower row |
| The deleted issue of a restarted sink that undercounts instructions | **A small part is still open** | An inbox that is unchanged since the sink was finalized is still not counted. Keep a narrower row |
| The deleted issue of a restarted worker | A small part stays | A worker needs the new file if its own lists no replica of its zone or the sink. The manual tells of workers that need the new file |
| The deleted issues of a slow bank | Fixed, but **a new cost is not listed** | A bank that refuses some payments with 403 or 503 holds other jobs up for 20 to 80 s. Release 0.5.0 split such a batch at once. Only the journal gives those times. Add a row |
| The other deleted issues | Sound | Their files say that they are fixed, or a narrower row stays |

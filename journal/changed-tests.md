# Tests that lost lines after 0.3.0

A second reader (a model), who wrote none of the changes, read each of the 65 tests, helpers, checks and planted bugs that had lost lines between 7ea3871d and 3b5cef2d. It also read the simulator's own checkers and the models. No scenario file, seed or model's case had been changed or removed. No restored test failed.

## Weaker without cause, and restored

| Test | What had changed | Today |
| --- | --- | --- |
| A small `bad-day` | b974f422 gave back its hundred harms, but let a site lose a disk only in its first. Seven sites so lost 3.5 on average, where 0.3.0's lost 6.5 | A site may lose another after 0.3.0's 24 s. They lose 14, as `RecipeTest` checks. With three zones and 3,000 jobs the promises held (one run). The full-size scenario is unchanged to the byte |
| `DueTimesTest.anEarlyStepIsToldTheTimeLeftInAnyEpochAndIsNotLogged` | 583b1ef1 let an early step log anything but itself, for the sake of one note on the clocks | After that note, another must log nothing |
| `StepsTest` | f5760e49 dropped the steps with no hash, which a leader now refuses. Old logs still have them | One for an epoch that is not open is replayed, pays nothing and counts as stale |
| The drill's `PAID_WHEN_DUE` | 583b1ef1 takes the sink's word for where a schedule begins, down to the job's creation. No test reached that limit | `CheckerTest.theSinksWordCannotBeginAScheduleBeforeItsJobWasCreated` |

## Weaker, because the product changed

| Test | Change | Verdict |
| --- | --- | --- |
| `NEVER_EARLY` in the simulator, and the checks of due times in the drill and from outside | They count from a job's creation, not its first payment | Right, as [the manual always said](bugs/schedule-starts-at-first-payment.md). Both planted bugs are still caught. **On several machines the drill has only the sink's word** for the beginning, since their clocks differ |
| `ENDED_EPOCH_PAYS_NOTHING` | It reads the sink, and uses no clock | A fair exchange: see [K27](bugs/K27.md) |
| `RunsTest.aLoneMoveCostsThreeEntriesAndFourMessages` | It was two entries | The [recorded cost](bugs/done-move-reads-as-sealed.md) of a fix. The margin is the same |
| `JobTableTest` | At least 45 rows stay in memory, not 50 | A job's object grew by 8 bytes. The upper bound, which guards the heap, is the same |
| `WorkersTest`, `DueTimesTest` | Two tests of workers that send no hash are gone | So are those workers, with an upgrade step. Their refusal is tested, and so are the jobs that they paid |
| `RowFileTest`, `ImportIT` | Files end with a line break. A true count of rows is accepted, and "Total" is an id only in a list of existing jobs | A file without that break is now refused, with an upgrade step, and each cut of a last row is tested. No bad file of 0.3.0's tests passes, but for that count |
| `CustodyClientTest.aMovePinsAgainOnlyAfterEpochNotHeld` | The client no longer remembers a job's place | That memory was [a bug](bugs/java-move-waits-for-a-drained-zone.md) |
| `LedgerConformance` | One job's pages are at most 70 long, not exactly | Long reads are now sliced. The exact sizes are checked on all jobs' pages, and the content on one job's. Its other answers are as exact, but those of steps with hashes |
| The outside check's write-off, `ShardsIT` | They use `--force`, and no zone's operator is told to repeat it | Otherwise each would wait 90 s. `RunbookIT` and `WriteOffTest` have that way |
| The outside check's clumsy worker | It waits a second before step 2 | Its steps now have hashes, and so due times |

## As strict, or stricter

- **Stricter:** `SegmentLogTest` (damage to the last synced batch is now refused), `DiskTest`, `HealthTest`, `QueriesTest`, `CopySimulationTest`, `ArchiveTest`, `KilledChangesTest`, `JobDefaultsTest`, `SinkWritesTest`, `WorkerPoolTest`, `NodeWorkerIT`, `RestoredSinkIT` (a replica keeps its halt, and is emptied later), and `ReshapeIT` (its traffic ends with the audit that it lost).
- **`WorkerProcessIT`** lost only two helpers, which moved, and gained cases. **`Wan`** gained settings whose defaults are its old constants.
- **`CopyTest`** writes more until it has a small table to damage, and asserts the same. The simulator's working clock moves at every 31st read, not 32nd, which is slightly harsher.
- **The four planted bugs** were planted again in code that had moved, with the same tests and expectations. Each is caught.
- The rest follow a rename or a signature, or share a helper.

## Later changes, up to 7072ac24

Others' later changes were read in the same way. They are as strict, but for these.

- **Overlapping drains are now refused**, so `DrainIT` and `RepeatsTest` expect that, and `DrainTest` overlaps a drain with an eviction. The outside check's load now runs one drain at a time in each zone. That is narrower than the rule needs, since two colours share no job.
- **`StepRunnerTest.whenEveryThreadIsLostTheRestWait`** now loses only the threads of new jobs, and no longer all 256.
- **`CodedLinkTest.norDoesOneAmongVeryManyQuietSenders`** was an expected failure with a bound of 1% late, and passes with 2.9%. The difference is the senders' first 150 messages, which leave at one instant. That is a fair allowance, though not the least: a third of them fit in the 50 ms.
- **Two planted bugs no longer applied**, `done-before-fence` and `done-on-any-verdict`. They are planted again, and caught.

A third reader (a model), who wrote none of them, read four more. `RecipeTest` and `CodedLinkTest.norOnAQuietLink` are stricter. `IllLeaderTest` lost a test of 2 s that its test of 1.5 s implies.
`CarriersTest`'s policed link was an expected failure that asked for any event within 10 s, and now asks for the reply itself, over gRPC, with the 30 s of promise 4 for each event.

## The last changes, up to f2ae178a

A fourth reader (a model), who wrote none of them, read these. One was weaker, and is restored.

| Test | Change | Verdict |
| --- | --- | --- |
| The planted bug `done-on-any-verdict` | 4087d5d4 let it show as `DONE_IS_DURABLE` or `DRAINS_END` | **Weaker.** The first seed fails by `DRAINS_END` and ends the run, so no planted bug showed any more that `DONE_IS_DURABLE` can fail. It expects that alone again, from a script in `HandoffTest`, and is caught |
| `MoverTest` | A request with its own id for a stranded job expects an error, and not `STRANDED` | As strict, for [a changed product](bugs/java-repeat-moves-after-epoch-not-held.md), with an upgrade step. It still fails if the client waits for the lost zone, and a new test requires that the error is no refusal |
| `RestoredSinkIT` | `payments` of a halted sink exits with 3. One test stops the zones during the restore | Stricter: the rows are still required, and so is the status. The two other tests still halt the sink under zones that keep running |
| `ContainmentTest` | An expected failure became a test of both orders of two branches | Stricter. The new expected failure fails at its last assertion, and not in its set-up |
| `WorkerProcessIT` | Jobs exit with 0 and 2, not 7 | Stricter: the worker's own status is now checked, on the two that a unit would not restart |
| `IllLeaderTest` | A test of one short cut has two, and shares its body with an expected failure | Stricter, with the same bound on elections |
| `StepRunnerTest`, `JobLoaderTest` | A constructor has another argument | As strict, and one test is new |
| `CustodyClientTest`, `ScriptedSites`, `ArchiveTest`, `OldDataTest`, `leader-stream.test.js` | Only new cases, and what they need | Stricter |
| `PayingSink` | A later leader has another secret | As strict, and nearer to real ones, whose secrets are random |
| The script `one-bad-write-refuses-the-rest` | [Its writes have a hash and a delay](bugs/K11.md) | As strict. On processes the bad write is still refused for its NUL, and both good ones are paid |
| The script `worker-hands-back-unpaid-step` | Its worker gives `protocol` 1 | As strict. It passes, and fails with the zone's check of receipts taken out |

## Tests that could not fail, or could by chance

| Test | Flaw | Today |
| --- | --- | --- |
| `DrainTest.aWatcherWhoStartsFromTheBeginningHoldsUpNobody` | Its other caller was served before any watcher | A second watcher queues behind the first. It fails without the turns, and without the limit on a step |
| `RunbookIT`, and a listing in `ShardsIT` | Timeouts of 3 to 10 s shortened the wait for a dead site, but a live one had to meet them too | They have the usual 30 s, like every other command in the tests |

The unit tests that use real time, and that were new in `transport`, `keys`, `replication`, `client` and `server`, were also run once with their processes stopped for 1.5 s in about every four. All 157 passed, and later so did `CarriersTest`, `HearingTest` and `StepRunnerTest` as a whole. The end-to-end tests were only read for this.

`RunsTest.aLoneMoveCostsThreeEntriesAndFourMessages` now allows for the entry that each probe's mark takes. Its reader (a model) found it slightly less strict: 6 to 8 entries are spare, where 3 or 4 were. One more entry for each move would still fail it.

With `--from`, the outside check for a while rotated signing keys after the upgrade and not in the middle of it, since a fix refused that. The old workload was right, and had pointed at [a bug of that fix](bugs/refused-roster-stalls-the-upgrade.md). It is back.

## Tests that failed now and then

The fixer of flaky tests (a model) changed these. One more was right to fail: see [its bug](bugs/refused-dial-not-reported.md).

| Test | Flaw | Today |
| --- | --- | --- |
| `ConsoleIT.aDrainNamesWhatItLeft…` | It compared the first problem shown with `status`, once. A site that takes 2 s over one reading is listed first for a moment | It waits until the first problem is the failed job of z03, which `status` must give in the same words |
| `LeaderStreamTest.keepsAskingForMessages` | On a busy machine its burst lagged for 5 s over QUIC, and the stream took its detour, which drops what is under way. It failed 19 runs of 20 that shared six cores | The worker's route passes only UDP. All 5,000 replies must still come on one stream, and did in 16 runs of 16 |
| `TransfersIT` | On a busy machine its move once stayed unsealed, so `abort` only ended it. By reading, the cut came before z01 had heard that a job could pay in z02. It also took a listed move for a sealed one | A first job crosses before each cut, and each test waits for the Seal. Every assertion is kept |
| `Fixture`, `BlackHole`, `ScriptedSites`, `HttpFrontTest`, `MessageLevelTest` | They took a port from the kernel, which picks among some 7,000, and mostly let it go. Two scripted sites got the same one about once in 3,000 tests, and any UDP socket could take a port's twin | Their ports lie below the kernel's range, and no two processes share an address. No assertion changed |

The lead (a model), who wrote none of the four changes above, read them and found them as strict.

`WorkerProcessIT.aWorkerWhoseHeapStaysFullEnds…` failed once on a busy machine. Its hoarding job threw out of its own handler, so the worker failed that job and went on. It threw at its first use of `Math`, which had to be looked up in a full heap. It now needs no lookup. No assertion changed, the failure was not reproduced, and nobody else has read the change.

`DrillIT.movesDoNotWaitForAnIllLeaderToRecover` is unchanged, and fails on starved cores. With four of its clusters on four cores, the slowest moves took 22 to 24 s against its 18. With three on all 32 cores of a busy machine they took under 2 s. A leader's wait before it hands over grows with its wait for a core.

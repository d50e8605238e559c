# An answer is final

In 0.3.0 only a move with an epoch had an identity. Every other call was repeated blind, and a late copy was a new request. [Repeats](repeats.md) has what came before.
The rule now: **a copy of a call joins the first or is fenced, and "nothing changed" is said only when no copy can still act.**

## Three places where a copy can be

**Still on its way.** A caller gives up on a connection, repeats the call on another, and has its answer. Its kernel or a proxy then delivers the first copy.

| Option | Why not, or why |
| --- | --- |
| `SO_LINGER 0` | It empties only the caller's own socket, and no proxy |
| A client's id in a stream's headers, and a newer stream closes the older | The client opens streams that it never uses, as standbys and in searches. Each would end the good one |
| A table of replies by client and call | One move that waits two minutes would keep every later reply |
| Guards such as an epoch on `Abort` | Callers would have to ask for them, so the default would stay wrong |
| **Each message names its client and stream** | Chosen for the Java client (`ClientStreams`). Only a stream that the client has spoken on ends the older ones. Streams end with their term, so nothing is logged |
| **Doubt a call that is old enough to be a copy** | Chosen for all others, with no change on their side, and for a repeat that comes from another client (`AnsweredCalls`) |

The leader cannot tell a late copy from a new call with the same content. It can tell how old a call may be: no older than its connection.
If the same call has been answered on another connection since then, or an earlier leader may have answered it, the leader has the caller send it again, as it does when another replica leads.
A caller that has gone does not. The connection is also ended, since several copies may be queued on it.
A numbered client keeps its stream and its open calls, and [repeats that call and those behind it](bugs/live-client-doubted-for-ever.md).
Both tables are bounded. Whatever they forget is doubted, and never trusted.

**Open at the leader.** `OpenCalls` joins a copy to an unanswered call with the same content. Calls that go straight to the log are not joined, so that close, reopen, close on one stream still ends closed.
The same class is the one budget for open calls: 360 MiB for first copies, of which one destination or kind of call gets at most half, and 64 MiB for joined ones, where the oldest make way.

**Done, with its reply lost.** The repeat may be told "no" because the first copy succeeded. The Java client knows that it sent one, and then fails with `isRefusal()` false, which is exit 3.
Keeping replies at the leader would give the first answer instead, but not across an election, which is when most are lost.

## Every call that changes anything

"Fenced" is either guard above. Tests are in `FinalAnswersTest` unless they are named otherwise.
The fence does not depend on the kind of call: `ClientStreamsTest`, `AnsweredCallsTest` and `PlainGrpcIT` show it on aborts, creates and reopens, and `AnsweredCallsTest.thatHoldsForEveryKindOfChange` that no kind is left out.

| Call | A copy that arrives after the answer | A copy beside the first | A repeat after a lost reply | Tests |
| --- | --- | --- | --- | --- |
| `Move` | Hears the logged Seal or refusal, or [after `NOT_FOUND`](bugs/late-move-to-a-joining-zone.md) it is fenced | Joins | Hears the first outcome | `RepeatsTest`, `JoiningZoneTest`, and the simulator's check of every answer |
| `Move` by the Java client, with an id and no epoch | The same, at the epoch that was sent | Finds the open call, and joins | The client looks for the Seal or refusal in each zone that has had the job | `MoverTest`, `aZoneTellsWithWhichEpochItHasMetAMove` |
| `CreateJob` | The id is taken, or after a refusal it is fenced | Joins. With another request id, its refusal waits for the other create | Hears `created` | `aRepeatedCreateIsNotRefused…`, `aLateCopyOfACreate…`, `AnsweredCallsTest` |
| `RetireJob` | The job stays retired, or after "not here" it is fenced | Joins | Hears `already` | `OpenCallsTest`, `RepeatsTest` |
| `Abort`, `RetryJob` | Fenced | Joins | A "no" is unknown | `CustodyClientTest.aNoToTheRepeat…`, `AnsweredCallsTest` |
| `SetPolicy`, `StartDrain` | Fenced | Joins | Hears the policy or the drain. A refusal is unknown | `RepeatsTest`, `AnsweredCallsTest` |
| `UpdateDrain`, `Close`, `Reopen` | Fenced | Follows it in the log | Sets the same again. A refusal is unknown | `PlainGrpcIT`, `CustodyClientTest.aNoToTheRepeat…` |
| `SetSite`, `SetRoster` | Fenced, and a version never goes back | Follows it in the log | The same version changes nothing. A refusal is unknown | `TrustTest` for versions |
| `WriteOff` | Fenced, and the zone stays written off | Changes nothing more | A refusal is unknown | `AnsweredCallsTest` |
| `ArchivePayments` | Fenced | Refused while the first runs | A refusal is unknown | `AnsweredCallsTest` |
| `Vouch` | Not fenced. Its connection is to one process, and ends with it, so it can vouch only for the start that was meant | Harmless | Harmless | `StandingTest.aRepeatedVouchStillHeeds…`, `SuspensionTest.aVouchLapsesOnceThereIsALeader` |
| `Reserve`, `Advance`, `Write`, which no operator sends | A serial, a chain's hash, and an epoch with a step | The same | The same | `RefusedCreateTest`, and the simulator's repeated and late packets |

## What stays

- A call whose reply is lost is carried out again by its repeat, before its caller has any answer. Another operator's change that came between the two is overwritten, as by any later call. `if_version` prevents that for a policy.
- A call that timed out and was never repeated could still take effect, until [calls expired](calls-expire.md).
- `RESOURCE_EXHAUSTED` is no answer, and speaks only for the copy that heard it. The Java client goes on waiting if it has sent another.
- A session that names no client and sends before it is accepted is guarded only within one term.

## On real processes

A second client that records every call ran for 130 s with 13 faults, eight of them cuts between it and a leader. All 38 of its checks held, on 34,974 attempts, 4,875 Seals and 98,626 payments.
A later run, once overlapping drains were refused, had 28 faults, with cuts of the client from leaders, and 21 drains. All 38 held again, on 48,961 attempts.
An HTTP `Abort` that a TCP proxy held up ended the job's next move on 0.3.0, and does not now.
A `RetireJob` that was held up so, until its repeat had heard "not here" and the job had been created, was told to come again, and the job paid on.

## Cost

A caller without the Java client is asked to repeat a change once after an election, if its connection is older than that, and when another such caller has made the same call since it connected.
In that second case the Java client repeats by itself, and its later calls wait a round trip.

## Leads that were tried

These came from testers' reading.

| Lead | Result |
| --- | --- |
| `Abort` misses a move that has left its line and is about to be decided again | Real, and fixed: `anAbortFindsAMoveThatIsAboutToBeDecidedAgain` |
| A deposed leader answers `RetryJob` | Real, and fixed: `aDeposedLeaderAnswersNoRetry` |
| Repeated moves and retirements have no bound in bytes | Real, and fixed by the budget: `OpenCallsTest`, `retirementsThatWaitForTheSinkAreBounded`. On real processes, 50,000 moves repeated on 107 streams through a cut of 115 s ended no replica |
| A drain never uses a zone that joins while it runs | Real, and fixed: `JoiningZoneTest` |
| It leaves a job that came back for lack of room, though there is room again | Real, and fixed: `DrainAnswersTest`, as are the next three |
| It names a job that was retired or moved after it was noted | Real, and fixed |
| It gives a false reason for a job whose own move is waiting | Real, and the reason is fixed. The drain still does not end a move that someone asked for |
| After an election it finishes before the old epoch of a job that left and came back is fenced | Real, and fixed |
| `SinkClient.info` hides the clocks' and the archive's trouble on all shards but the first | Real, and fixed: `ShardedSinkTest` |
| `job create` takes ids with invisible marks, and a heading `label:` exits with 70 | [Fixed](bugs/import-takes-rounded-ids.md) |
| `payments` of an empty id lists every job's, of a mistyped one says "No payments", and `--timeout 999999d` exits with 70 | Fixed: `JobsIT` |
| `abort`, `job retry` and `drain cancel` exit with 1 when there is nothing to act on | Kept. That is the answer "no": the move may have been done, and an operator must not read it as called off |
| A command that is run again is a new client, so its first run's late copy was not fenced | Real by reading, and fixed: `PlainGrpcIT.aLateCopyFromAClientThatHasGone…` |
| A create that joined one whose refusal waited for the sink heard "closed" from an open zone | Real, and caused by joining. The refusal is checked again as it leaves: `aLateCopyOfACreate…` |
| Dry runs were joined, one shard's calls could take another's room, and `WriteOff` was not listed as a change | Changed by reading, with no test of their own |
| A late copy of a move acts once its zone has joined; HTTP pipelining passes the guard | Both real, and fixed: [the move](bugs/late-move-to-a-joining-zone.md), [pipelining](bugs/pipelined-late-copy.md) |
| The client's first credentials; a second header in a file; `policy set` run again | All real, and fixed: [credentials](bugs/client-keeps-dead-credentials.md), [header](bugs/import-pays-a-second-header.md), [policy](bugs/policy-set-leaves-its-eviction.md) |
| A call that a revocation cuts off exits with 1 | No longer, by reading: `Errors` gives 3 for any failure that is not a refusal |
| A repeated move is called a refusal after the first attempt moved the job | Not found, by reading. With its id it goes to the zone that sealed it, and without one it is [a new request with nothing to do](bugs/move-again-is-refused.md) |
| An input that passes the leader's checks could make every replica throw as it applies it | None found, by reading: each field that a record limits is limited at the leader, and a caller's name by its certificate. Nothing threw in 600 seeds of `BadInputTest` either |

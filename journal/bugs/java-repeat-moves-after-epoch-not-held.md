# java-repeat-moves-after-epoch-not-held

**Found by** a tester of clients (a model), first under random faults. Rank 1, and the fourth hole in one rule, after [one](java-repeat-moves-a-refused-job.md), [two](java-repeat-moves-twice-after-write-off.md) and [three](java-repeat-of-a-move-asked-early.md).

**How it showed.** A job's move was admitted, and the sink had not yet taken the Admit. A Java move with its own id and no epoch returned `EPOCH_NOT_HELD`, and its repeat moved the job.

**Cause.** The client pinned the same stale epoch 16 times without a pause, and then returned the last reply. Zones do not count that reply when they are asked whether they know a request, since the client is meant to go on after it.

**Fix.** It goes on from the zone that the reply names, until its timeout, and then has no answer. Each earlier fix had closed one exit of `Mover`, so this time all were listed. The rule: an outcome is returned only if every repeat will be led to it.

| Exit, for a caller's own id | What a repeat hears | Test in `MoverTest` |
| --- | --- | --- |
| `DONE`, `RETURNED` | The same, by the Seal | `CustodyClientTest.aRepeatedMoveGoes…` |
| A refusal that a zone has logged | The same, by `move_epoch` | `aRefusedRequestHears…` |
| `EPOCH_NOT_HELD` for an epoch that the client chose | **Was** a move. Now never returned | `aMoveGoesWhereTheZoneSays…`, `oneWithAnIdGetsNoAnswer…`, `aJobThatKeepsAhead…` |
| `EPOCH_NOT_HELD` because another destination or reason was sealed with the id | The same. That Seal **used to hide** the request's own earlier refusal | `anotherRequestWithTheSameId…` |
| `RETIRED` | The same. A copy with a stale pin **could hear it** after another copy was `DONE`, and now looks again | `aRetirementIsTheOutcome…`, `aCopyThatComesAfter…` |
| `STRANDED`, in the client's own words, or from a zone that never held the epoch | The lost zone **may have said** something else. Now no answer | `aRequestThatALostZone…` |
| A given epoch that no zone's records show | **Was sent** to the job's present zone on a guess. Now no answer | `noZoneIsAskedAbout…` |
| A given epoch that has not begun; no such job; a malformed request | An error, and a true refusal: no copy can have been sent or taken | `aRequestForAnEpochThatHasNotBegun…` |
| No permission; a destination that the file lacks | **Was called a refusal**, though another client may have moved the job. Now no answer | `whatOnlyThisClientCannotDo…` |
| A timeout, or a zone that cannot be asked or is lost | No answer | `aRepeatThatReachesNoZone…`, `aRequestWhoseFirstOutcomeIsLost…` |

The tests of the rows with bold words failed before the fix.
`custody move` has no request id: each run is a new request. It shared only the third row, where it exited with 1, and now moves the job or exits with 3. It still says that a job is stranded.

**Cost.** A move that loses a race with another waits 100 ms before it pins again. A request with its own id for a job in a written-off zone gets an error that says so, and no longer the outcome `STRANDED`.

**That error is for good,** and the fixer of requests (a model) found nothing true to put in its place. Only the lost zone knew which ids it had refused, so `STRANDED` could be a second outcome. Nor is it a refusal, since a zone that was written off by force may still run and seal a copy.
It comes at once, and no other unanswered move has its code, `FAILED_PRECONDITION`. The manual now tells callers to stop repeating there.

A copy that was held up could still [hear `STRANDED` or `DISPUTED`](late-copy-hears-stranded.md).

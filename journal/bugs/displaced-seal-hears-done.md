# displaced-seal-hears-done

**Found by** the tester of the last fixes (a model). Rank 2, as [K6](K6.md), whose fixes missed it.

**How it showed.** While the sink is silent, a job moves from z02 to z03, and z02 is restored from an older backup. z02 then moves the job to z01, and z03 moves the real job back to z02. Once the sink returns, the move to z01 hears "done", though the sink's chain never passes through z01.
If the sink had the true branch already, the real job ended up disputed and unpaid. No step was paid twice.

**Cause.** A zone took a job's unconfirmed records for one branch. So an arriving record took the place of the false Seal, which the sink then never refused. And if it had a higher position, it stood behind that Seal, and was refused with it.

**Fix.** The sink judges each branch by itself, oldest first.

- No arriving record displaces the zone's own Seal or Return.
- The leader sends only the records that are linked by hash to the zone's first own one, and believes no answer about a later one.
- A refusal takes only the refused record's descendants, and disputes the job only if its head is among them.
- A move's outcome, a drain's count and the status `DEPARTED` wait until the sink has judged that very Seal. An ended epoch is not enough.

**Turned down.** Treating a displaced Seal as refused: the branch that arrives may be the false one, and the test now plays both. Aborting the arrival: that would send a true job back for another's fault.

## The same mistake elsewhere

Each test failed before the fix, and all but the last are in `ContainmentTest`.

| What was said | When | Test |
| --- | --- | --- |
| "Done" | As above | `norIfAnotherBranchComesBeforeTheSinkHasJudgedEither` |
| "Disputed", of the true job | As above | `theTrueBranchPaysThoughItComesAfterAnUnjudgedFalseSeal` |
| "Moved", by a drain | As above | `aDrainDoesNotCountAFalseSealThatTheTrueBranchOvertook` |
| "Done", to a repeat | The Seal was refused, and the true branch had arrived but was not yet confirmed | `aRepeatHearsNoDoneWhileTheTrueBranchAwaitsTheSinkThere` |
| "Returned" | A restored receiver aborted a Seal that it had admitted. The answer now waits until the sink has taken the Return | `nobodyHearsReturnedFromAZoneThatHasForgottenItsAdmit` |
| "Done", "moved" and "departed" | 0.3.0 had logged an epoch as ended by a branch that the zone had forgotten | `norByAnEndThatAnEarlierReleaseLogged` |
| "Done", to a repeat | 0.3.0 had logged the dispute, and noted no refused Seal. A zone now notes its disputed jobs' Seals as it takes format 4 | `norForADisputeFromBeforeTheUpgrade` |
| "Done", with no restore at all | A job left a zone, went on and came back while the sink was silent, and that first zone was written off by force. Such a move now hears `STRANDED` | `WriteOffTest.nobodyHearsDoneOfAMoveThatTheWriteOffKeptFromTheSink` |

Found by reading: a holder that heard of a later head dropped records that the sink had yet to see, as did one that heard that its job was stranded. And `drain jobs` could list a refused Seal for a drain that 0.2.0 began.
A second reader (a model) wrote `FalseSealsTest` for those three. Each test fails with its change taken out, the first two by a wrong "done".
One more way was [closed later](restored-receiver-admits-what-it-aborted.md). The fix caused [departed-job-reads-as-sealed-again](departed-job-reads-as-sealed-again.md).

## The simulator

Its random runs checked no answer once a zone had been restored or had lied. They now check that the sink's chain has the record behind every "done", "returned", "retired", "departed" and drain's count, and that no zone disputes the sink's own head.
One seed in ten restores a job's holder while the sink is silent, and moves every branch on. With that in every seed, 54 of 199 failed before the fix, all first on "returned", and none of 1,499 after it. With only the displacing put back, 2 of 299 failed, so the scripted tests are its guard.

**Cost.** "Returned" takes one more round trip to the sink. A job that comes back before the sink has confirmed its leaving, with records in between that the sink has, waits a round trip and 250 ms more to run.

**Limits.** What a zone applies changes only with format 4, so until all of its replicas are upgraded, and for two seconds after that or after its founding, it can still lose track of a branch.
Of a dispute that 0.3.0 logged only the last Seal is known, and none if the true branch came back before the upgrade.

# failed-write-off-lifts-the-hold

**Found by** the tester of promises (a model), and a reviewer of the design (a model).

**How it showed.** A restored sink awaited z02. A write-off of z02 failed with "Nothing was changed". The sink then took creates again, and 12 to 19 steps that z02 had paid were paid a second time.

**Cause.** The command's dry run told the sink to stop holding back z02's jobs, so that the command could wait for them. The checks that could still fail came after that.

**Fix.** [The sink runs the write-off](../deciding-a-write-off.md), and waits for those jobs itself, between the two stages. So a dry run has nothing to change, and its `intended` flag is gone. A write-off no longer ends the wait after a cold start at all. The operator does that by name, with `federation excuse`.

**Tests.** `WriteOffStagesTest.aTriedWriteOffEndsNoWaitAfterAColdStart` and `aDryRunOrARefusalChangesNothing`, and `WriteOffIT.aSinkThatWaitsForTheLostZoneTakesNoWriteOffUntilThatIsExcused`. The random seeds check that no shard declares a zone lost on a dry run or a refused call.

**Cost.** One more command, when a sink with no off-site log restarts while a zone is lost.

# move-again-succeeds-before-the-fence

**Found by** a tester of clients (a model).

**How it showed.** The zones lost the sink as a move began, and `custody move` exited 3. Run again, it said "already there" and exited 0, while the old zone's worker, which had missed its Stop, paid on. No step was paid twice. With the sink simply down, 0.3.0 did the same.

**Cause.** The repeat has a new request id, and finds the receiver. That answered `ALREADY_THERE` for any job that it held, whether or not the sink had the Seal. For an operator whom the receiver denies, the client said the same of any held job. The simulator judged only `DONE`, `RETURNED` and `RETIRED` by the fence.

**Fix.** While the sink has yet to confirm one of a held job's Admits, the leader holds the answer back, and then judges the request afresh. `GetJob` calls such a job `arriving`. The client of a denied operator waits while the job is arriving in the zone or sealed to it, and has no answer if that lasts. No logged command has changed.

**Not chosen.** Waiting for whichever record opened the epoch: a Create or a Reassign would then hold up a true answer while the sink is down. Having the client ask the sink has the same fault.

**Tests.** The simulator checks every `ALREADY_THERE` against the fence, which its fixed seeds failed before the fix. So did `FinalAnswersTest.aJobIsNotAlreadyThereUntilTheZoneThatItLeftIsFenced`, `MoverTest.butNotWhileTheJobIsArriving`, and the test after each. `FinalAnswersTest.aJobThatWasMadeOrConfirmedInAZoneIsThereWithoutTheSink` shows who does not wait.

**Cost.** One more field in `JobInfo`. A receiver that cannot reach the sink, even through a peer, gives no answer for a job that has just come, though its sender may have heard `DONE`. A receiver whose leader runs 0.3.0 answers as before.

**The tester of the fix** (a model) heard 189 answers of "already there" amid 156 moves, and none before the fence. A request that is held so is not in `transfers`, and `abort` does not end it.

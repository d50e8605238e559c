# repeated-create-logs-forbidden-state

**Found by** the tester of moves (a model).

**How it showed.** A second run of an import sent a job's create to a zone whose `stay` rule had since evicted it. The state was written to all three replicas' logs.

**Cause.** A create of a taken id skipped the rule, and was logged whole only to be ignored.

**Fix.** The leader answers it without the log. A new create had a like gap: the rule was checked before the id was reserved, and the state was logged after. It is now judged as it is proposed, and waits while a policy is being logged, as arrivals do.

**Test.** `FinalAnswersTest.aCreateOfATakenIdLogsNoState` and `norDoesOneThatARuleForbidsWhileItsIdIsBeingReserved`. Both failed before the fix.

**Cost.** None.

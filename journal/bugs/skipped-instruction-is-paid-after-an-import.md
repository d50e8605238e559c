# A skipped instruction is paid after an import

**Found by** the tester of the operator's tools (a model).

**How it showed.** A paused job's wrong instruction was skipped. The sink was recovered from an older copy of its log, with `--import-database`. `status` passed, and the job paid that instruction when it was resumed.

**Cause.** Only the log has a skip, and the import doubted only jobs that had taken a step since the copy.

**Fix.** Nothing can tell which skips are lost. So after an import the sink fails each job that had instructions waiting, and says what to do. A pause that is made after the recovery ends that. `job retry` could not serve, since its record is that of any new worker.

**Test.** `ImportedPaymentsTest.aJobWhoseSkipMayBeLostWaitsUntilItsOperatorHasLooked`.

**Cost.** After an import, each such job needs an operator, even if nothing of it was skipped. It needs format 8 at the sink.

# standby-answers-a-query-with-older-code

**Found by** a tester (a model), in 0.5.0. Rank 1.

**How it showed.** A job at version 2 was taken over by a standby whose worker had only version 1. `job query` had that code read version 2's state, and exited with 0.

**Cause.** A worker that has only version 1 never asks for a job's version. It relies on the sink to refuse its write, and a query makes none.

**Fix.** The zone reads the job's version with its head, and refuses the query unless it accepts that version. Each of its workers for that kind has every accepted one.

**Test.** `TakeoverTest.aStandbyThatLacksAJobsVersionAnswersNoQuery`.

The job itself still fails only when its next step is due.

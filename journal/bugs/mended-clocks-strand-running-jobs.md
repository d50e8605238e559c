# Setting the clocks right stops running jobs

**Found by** a tester (a model), after a public report about another database. The sink's clocks were 8 hours ahead for a few seconds. Once they were right, some of 200 jobs slept for 8 hours, and `status` blamed their worker.

**Cause.** A write took its due time, and then waited for a round of the clocks. That round noticed the change. The wait was then counted from the old due time to the new date.

**Fix.** A request keeps no due time. It reads each from the job's row where it decides, and again where it replies. The same kind was in three more places:

- A repeat of an earlier step waited for the due time in that old payment. It now waits for nothing, since the next step has been paid.
- The question about overdue jobs compared rows of one date with a time of the next.
- [A zone compared a due time with a date that it had heard before](arrival-oversleeps-a-newer-date.md).

**Tests.** `WrongClocksTest.aWriteThatIsWaitingAsTheClocksAreSetBackGetsItsTrueWait` and `aReplayOfAnEarlierStepNeverWaits`. The same calls at b6e5f822 gave waits of 640 s for 40 s, and of 600 s for none.

**Cost.** The leader looks up each paid job in its cache once more.

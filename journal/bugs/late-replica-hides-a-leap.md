# A replica that answers late hides a leap of the clocks

**Found by** the tester of the [clocks' fixes](mended-clocks-pay-early.md) (a model), as a lead. It was then shown in a unit test, and not on real processes.

**Cause.** Two replicas restart with mended clocks, and the one that ran on answers the new leader late. Within 300 ms the new processes' monotonic clocks were tied to the new calendar, so the leap passed for an outage, and its steps were paid as overdue.

**Fix.** While only new monotonic clocks have been heard and a replica is silent, the leader ties none and pays nothing, for up to 10 s. After that the replica counts as stopped, which is [K13](K13.md)'s case.

Moving the schedules whenever the old clock turns up was turned down. The early steps are paid by then, and a machine that had only been suspended would put every job to sleep.

**Tests.** `WrongClocksTest.norIfTwoAreSetAsTheyRestartAndTheThirdAnswersLate`, which failed before, and `aReplicaThatStaysSilentIsTakenToHaveStopped`.

**Cost.** Such a start with a dead replica pays 10 s later, and a job that is created in that time begins its schedule at its first payment.

**Since 0.4.0,** [one rule for wrong clocks](../calendar.md#one-rule-for-wrong-clocks) has replaced the handling of leaps that is described here.

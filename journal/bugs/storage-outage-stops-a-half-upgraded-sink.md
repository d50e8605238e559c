# An outage of the log's storage stops a half-upgraded sink

**Found by** the tester of the operator's tools (a model), on real processes. [An earlier fix](restore-from-mid-upgrade-pays-twice.md) caused it.

**How it showed.** One replica of a shard of format 4 had gone back to 0.3.1. It won an ordinary election while the log's storage was away, and the shard paid nothing until that was back.

**Cause.** The other two kept their clocks from that leader until they had seen the log empty, though the shard had not started cold.

**Fix.** Only a process that is not yet in the shard's log does so. A leader can log only a process that has given it a clock. So one that is logged has either seen the log empty, or served under a leader that passed the gate.

**Test.** `SinkMachineTest.butAProcessThatIsInTheLog…` fails without the fix.

**Cost.** None. A replica that starts under an old leader while the storage is away still keeps its clock, and is not ready.

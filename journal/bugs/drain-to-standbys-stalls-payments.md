# drain-to-standbys-stalls-payments

**Found by** the first drain of [a million jobs](../a-million-jobs.md) to their standbys. It was never released.

**How it showed.** The drain took 68 s. But the sink then made 4,000 to 16,000 payments a second, of the 25,000 that fell due. Three minutes later, steps in three zones were over 200 s late.

**Cause.** A receiver starts a job early if its old worker has stopped, and takes the Seal's step for the sink's last. That is true of a state which the worker has just handed back. It is not true of a copy.
So each job repeated an old step at the sink, which searched its ledger for that step. That took about 120 µs of the sink's one thread.

**Fix.** A Seal with a copy's state does not say that the worker has stopped. So the job starts once the sink has answered, and repeats only its last step. The wasted write took the same round trip.

**Test.** `DrainToStandbysTest.aJobRepeatsNoStepAtTheSinkButItsLast`.

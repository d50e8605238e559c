# departures-calls-a-returned-move-admitted

**Found by** the tester of the fixes to restored zones (a model), in 2 runs of 2.

**How it showed.** After a [mistaken restore](true-disks-count-as-restored.md) and a revocation, `departures` called a returned move admitted, and exited with 0.

**Cause.** The revocation voided the sender's copy of the Abort, so the command asked the receiver. Its true disks gave both the overruled Admit and the adopted Abort, and the command kept the first.

**Fix.** It takes the Abort that the sender took (3a44ad69).

**Test.** `NoWithoutProofTest.thatJobCanStillBeExported…`. The fixer did not run the tester's script again.

**Cost.** None is recorded.

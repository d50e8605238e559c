# An idle copy lists a short ledger

**Found by** the tester of the sink (a model), on real processes.

**How it showed.** After a failover, the old copy listed 3 of 23 payments at exit 0, and was well.

**Cause.** An idle leader asked only whether its own last file was still there.

**Fix.** It also asks for the next one. If that exists, it reads the log again, and halts at a mark that it lacks.

**Test.** `ShipperTest.anIdleCopyHaltsOnceTheOtherHasShippedADecision` fails without the fix.

**Cost.** Two idle copies now each write an empty file every 2 s, to prove where the log ends.

**What remains.** The copy lists short for up to 2 s, and for as long as it cannot reach the storage, when `status` fails. Asking the storage at each read would close that, but then no head could be read while the storage is away. `ShipperTest.norDoesItListWhile…` is expected to fail.

**The tester of the fix.** No tester has tried it yet.

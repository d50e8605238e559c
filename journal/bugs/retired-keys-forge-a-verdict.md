# retired-keys-forge-a-verdict

**Found by** reading the records (a model), and shown in the simulator.

**How it showed.** With a receiver's retired keys, a move's sender could have the sink take an Admit or an Abort that the receiver never wrote.

**Cause.** Z5 took any verdict under an older roster.

**Fix.** From format 6 it takes only an Abort. No sender needs to bring an Admit.

**Test.** `RestoredZoneTest.anOlderRosterCountsOnlyForAnAbortThatItsSenderBrings`.

**Cost.** None.

**What remains.** The forged Abort lets a lying sender take back its own job before the Admit reaches the sink, until the keys are revoked. The sink cannot tell it from a forgotten Abort, since the forgers choose both dates. Taking one only while the receiver says that it is restored would stop the job of a receiver that misses its restore. `RestoredZoneTest.retiredKeysAbortNoMove` is expected to fail.

No tester has tried the fix yet.

# big-clock-jump-stops-payments

**Found by** the tester of the sink (a model), on real processes.

**How it showed.** The sink's wall clocks jumped three years ahead. Payments stopped after 23 s, and `status` said to renew a sound certificate.

**Cause.** Every half minute, open connections were judged again by the wall clock that the shard itself doubted.

**Fix.** Once a process has found a certificate valid, that certificate ages no faster than the monotonic clock runs, and never grows younger. That covers new connections with it too, and the warning that it is about to expire. A caller that is still refused is told to check that machine's clock first.

**Turned down.** One counted time for the whole process. If it had started with a slow clock, it would accept every expired certificate until its restart.

**Test.** `TrustTest.aJumpOfTheWallClockChangesNoKnownCertificatesLife`.

**Cost.** A known certificate outlives its date by as long as the machine was suspended, or its clock was behind when it first saw it. Removing its holder or its authority still locks it out at once.

**What remains.** A process that starts under such a clock, or sees a certificate for the first time, has nothing else to go by, and refuses.

**The tester of the fix.** No tester has tried it yet.

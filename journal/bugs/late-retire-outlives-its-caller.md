# late-retire-outlives-its-caller

**Found by** a tester of 0.4.1 (a model), with only dropped packets.

**How it showed.** `job retire` timed out with exit 3. Its rerun stopped because another zone was silent, and said that it had sent nothing. The job paid on. The link healed, the kernel sent the first call again, and the job was retired 6 s after that command had ended.

**Cause.** Only an answered repeat [fences a late copy](late-retire-outlives-its-refused-rerun.md), and no zone heard this one. A call had no time limit of its own.

**The rest of its kind,** found by reading. A call could also wait at the leader for any time, and then act. A create or an instruction waited for the sink, a retirement for a restarted zone's check, and a move for its destination. The first two then paid money that their caller had seen to be absent.

**Fix.** [A change dies with its caller's timeout](../calls-expire.md).

**Tests.** `FinalAnswersTest.norDoesOneThatArrivesLongAfterItsCallerGaveUp`, `ExpiredCallsTest`, `PresenceTest` and `PlainGrpcIT`.

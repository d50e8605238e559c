# late-retire-outlives-its-caller

**Found by** a tester of 0.4.1 (a model), with only dropped packets. It is open.

**How it shows.** `job retire` timed out with exit 3. Its rerun stopped because another zone was silent, and said that it had sent nothing. The job paid on. The link healed, the kernel sent the first call again, and the job was retired 6 s after that command had ended.

**Cause.** Only an answered repeat [fences a late copy](late-retire-outlives-its-refused-rerun.md), and no zone heard this one. A call has no time limit of its own. Exit 3 allows that, but an operator who has looked does not expect it.

**What to do.** Run the command again until a zone answers it.

**The rule that would fix it.** A call dies with its caller's timeout. Each change carries that timeout, and the leader's monotonic time from its last heartbeat. The leader drops a change that is older. That changes the protocol of every client.

**Test.** `FinalAnswersTest.norDoesOneThatArrivesLongAfterItsCallerGaveUp` is expected to fail. Its call will need a timeout once calls have one.

# A change acts after its caller has looked

**Found by** the reader of the project's records (a model). The manual had admitted both cases.

**How it showed.** One `job send` timed out as a cut began, and another was ended with Ctrl-C. `job show` had an empty inbox and no problem. Sent again under new keys, both were paid twice.

**Cause.** The first was already in the dead link, which delivered it at the heal. The second waited in the zone until its timeout, though its caller had gone.

**Fix.** A call expires when its stream ends. What has left a zone cannot be called back, so `GetJob` says so as the job's problem: while an instruction whose caller has given up is unanswered, and while the job's shard is silent, since an earlier leader may have sent one.

A deadline by the sink's clock was rejected. It cannot know of a Ctrl-C.

**Tests.** `ExpiredCallsTest.anInstructionThatMayStillReachTheSinkIsShownAsItsJobsProblem`, and `TransfersIT.aCreateThatIsStillWaitingWhenItsClientIsClosedDoesNotBegin`.

**What is left.** After a heal, the zone may hear the sink on a new connection before the kernel has delivered what was written to the old one.

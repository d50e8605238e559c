# A change acts after its caller has looked

**Found by** the reader of the project's records (a model). The manual had admitted both cases.

**How it showed.** One `job send` timed out as a cut began, and another was ended with Ctrl-C. `job show` had an empty inbox and no problem. Sent again under new keys, both were paid twice.

**Cause.** The first was already in the dead link, which delivered it at the heal. The second waited in the zone until its timeout, though its caller had gone.

**Fix.** A call expires when its stream ends. What has left a zone cannot be called back, so `GetJob` says so as the job's problem: while an instruction whose caller has given up is unanswered, and while the job's shard is silent, since an earlier leader may have sent one.

A deadline by the sink's clock was rejected. It cannot know of a Ctrl-C.

**Tests.** `ExpiredCallsTest.anInstructionThatMayStillReachTheSinkIsShownAsItsJobsProblem`, and `TransfersIT.aCreateThatIsStillWaitingWhenItsClientIsClosedDoesNotBegin`.

## The second fix

That left three gaps, all found by reading:

| Gap | Fix |
| --- | --- |
| After a heal or an election, the zone could hear the sink before an old connection had delivered its instruction | Instructions and skips carry a fencing token from the sink's leader. A look at the job replaces it, so a late copy is turned away (rule J8, `ShardLooks` and `InboxTokens`) |
| `job show` read the sink, and then the zone. An instruction that landed between the two showed in neither | It reads the sink again after the zone. `job history` looks first too |
| A killed command's call could come out of a cut link to the zone, before its timeout | A stream that has been silent must show that its caller is there, before it changes a job that was looked at since (`RecentLooks`). Ctrl-C also prints that a call may yet act |

**That fix caused a bug,** which its tester (a model) found on real processes. `job show` made no look at a sealed job, and so lost even the warning. Three invoices of three were paid twice. It now looks at the sender, and at the destination too, which may have admitted the job. `UnknownAnswersTest.aSealedJobShows…` tests both.

A new token at every look would be simpler, but someone who polls a job faster than the round trip would then starve its sender. So a look replaces the token only in a new term, or after a caller has given up.

**Tests.** `ExpiredCallsTest.anInstructionThatArrivesAfterItsCallerHasLookedIsTurnedAway`, and `SenderIT.aCallThatComesOutOfASilentLink…`.

**Cost.** `job show` makes four calls, and not two. The first look in a term can delay the instructions that are on their way by about half a second.

**What stays.** A sink or an earlier leader of 0.5.0 uses no token, so until both are upgraded only the first fix holds. A call of a command that got SIGKILL can still act until its timeout if it creates a job, or if its link was slow but never silent.

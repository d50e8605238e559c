# cut-delays-next-payment

**Found by** the tester of payments (a model). After a cut of 20 s, the jobs whose replies had been on their way paid their next step 20 s late, on a healthy link.

**Cause.** The worker counted the sink's `wait_ms` from when it read the reply.

**Fix.** `ReplyAges` takes off the time for which a reply was held up. A due time less its wait is the sink's clock, so prompt replies show how the two clocks differ, and a late one shows its age. That is never taken to be more than the whole exchange took.
Counting every wait from when the request was sent would be simpler, but by our reasoning most writes would then be a little early, and be sent twice.

**Test.** `SinkWritesTest.aReplyThatWasHeldUpDoesNotDelayTheNextStep` fails without it. In the script the worst of 300 steps is 0.5 s late.

**Cost.** A wrong guess costs one write that the sink calls early.

**The same fault in Starts.** A Start's wait also counted from when it was read. An inventory now carries the worker's clock, and orders echo it, so the worker takes off the time for which they were held up. That can only be guessed too long, which costs an early write.
`StalledJobsTest.aStartThatIsHeldUpDoesNotDelayItsFirstStep` fails without it.

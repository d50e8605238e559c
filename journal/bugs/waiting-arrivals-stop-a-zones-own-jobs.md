# waiting-arrivals-stop-a-zones-own-jobs

**Found by** the tester of the core (a model). Whether 0.3.0 has it is undecided: its one run had started too few arrivals.

**How it showed.** 300 jobs of 200 KB were drained into a zone while the sink was away, and the sender was then switched off. After its cold start the sink rightly held those jobs up. But the receiver's own 20 jobs paid nothing either.

**Cause.** A step that hears `NOT_YET` kept its place in the worker's window of unconfirmed steps, so as not to be computed again. That was meant for a wait of one round trip. Here it lasted as long as a zone was down, and such steps filled the window.

**Fix.** At its second `NOT_YET` a step gives up its place, if another job waits for it. It is computed again in a third window, which holds only such jobs, and in which they take turns by the same rule. So they hold up neither the zone's own jobs, nor new ones, nor one among them whose epoch has opened.

**Test.** `WorkerLimitsTest.jobsWhoseEpochsStayUnopenedHoldUpNoOthers`, with arrivals that are due and ones that are not. Both failed before the fix.

**Cost.** While more jobs wait than the window holds, their steps are computed again at each turn. The third window can take a sixteenth of the room more, and 32 MiB at most for each kind and shard.

**Turned down.** Giving up the place at every `NOT_YET`, which would compute most first steps of a drain twice. Sending those jobs back to the end of the same line: each turn of theirs would then delay the others by the 250 ms for which the sink holds an early write.

**The tester of the fix** (a model) ran both stories, and no job of the zone's own stopped. Once the sender was back, all 300 arrivals paid within 9 s.

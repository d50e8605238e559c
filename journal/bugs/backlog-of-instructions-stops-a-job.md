# backlog-of-instructions-stops-a-job

**Found by** the tester of public material (a model), in 0.5.0. Rank 2.

**How it showed.** A live job made one transfer for each instruction. It was sent 1,000, failed with "77000 bytes of effects", and paid none. A retry gave it the same input.

**Cause.** A step was handed up to 1,000 instructions, may make 64 KiB of effects, and could not take fewer.

**Fix.** If a new step makes too many effects, its worker asks the sink for half of that input, down to one instruction. The limit only falls within a step, so the search ends even if the sink offers more again. `JobTester` does the same.
The sink already took any part of the inbox of a job that awaits. From format 8 it does so for one that sleeps.

Only the limits on effects are treated so. Halving would only put off a state that is too big, and each try of a step that hangs may cost a thread.

**Tests.** `LiveJobTest.aBacklogThatMakesTooManyEffectsTakesSeveralSteps`, and its namesake in `JobTesterTest`.

**Cost.** Each halving computes the step once more, and takes a round trip to the sink.

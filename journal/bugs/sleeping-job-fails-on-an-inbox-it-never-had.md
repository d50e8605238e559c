# sleeping-job-fails-on-an-inbox-it-never-had

**Found by** a tester (a model), in 0.5.0. Rank 2.

**How it showed.** A live job slept until a cut-off, and was sent two quotes well before it. At the cut-off it failed with "/ by zero". After `job retry` the same code paid their mean.

**Cause.** The sink gives a step's input with its answer to the step before, when the inbox is still empty. The worker computed the step from that guess. The sink would have answered a sound result with the true input, but a throw or a bad amount failed the job first.

**Fix.** A job fails for a new step only if the sink gave its input as due. Otherwise the worker asks again. The Node example asks again after every wait.

**Tests.** `LiveJobTest.aJobThatSleepsDoesNotFailOnAnEmptyInboxThatItNeverHad`, and `butItDoesOnOneThatItHas`.

**Cost.** A step that really fails after a wait is computed twice, and fails a round trip later. One that hangs then takes two threads.

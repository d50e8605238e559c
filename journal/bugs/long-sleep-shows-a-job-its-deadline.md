# A long sleep shows a live job its deadline early

**Found by** the tester of clients (a model), by reading.

**How it showed.** A worker ends a sleep of over ten minutes a hundredth early, and a pause after a day. It then computed the step with the job's deadline, which may be `Instant.MAX`. In 0.5.0 a throw there failed the job. [Another fix](sleeping-job-fails-on-an-inbox-it-never-had.md) ended that, but a step that loops up to its time could still hang or fill the heap.

**Fix.** After such a sleep the worker only asks the sink how long is left.

**Test.** `LiveJobTest.aLongSleepThatEndsEarlyDoesNotShowTheJobItsDeadline`.

**Cost.** None in round trips, since the sink called that step early anyway.

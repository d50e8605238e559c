# A live kind that cannot step early stalls a drain

**Open.** **Found by** the author of [the canaries of live kinds](drain-stops-live-jobs-and-succeeds.md) (a model), by reading.

**How it shows.** A live kind throws on an empty inbox, and its jobs have not paid since their states were stored. They are drained to a worker that has never run the kind. All eight canaries throw and have nothing to replay. The drain keeps the other jobs, which pay on, names them and exits with 1.

**Cause.** The worker has no step that must succeed. It throws just as a broken one would, and has the same build.

**Turned down,** by reading.

- Go on if the throw is no `LinkageError`. A missing file or setting throws as the job's own code does, and the drain would then stop every job.
- Make up an instruction. Only the job knows what a valid one is.
- Keep the state from before the last step. That doubles the stored states of live jobs, and their erasure.

**Left to try.** Have the sender's worker compute the same early step, and count the same exception from the same place as proof. Workers and zones would have to pass that on, and it proves less than a step does.

Until then, send a canary an instruction, or use `custody move`.

**Test.** `DrainedKindsTest.soAreThoseThatHaveSleptSinceTheyLastMoved` is expected to fail.

# A job that keeps moving never has a state stored

**Found by** reading the fix that makes [states wait for the log](../states-wait-for-the-log.md) (a model), and shown in the simulator.

**How it showed.** A job moved several times a second, and its replays grew without end.

**Cause.** A zone stores a state only once its step is in the off-site log, which takes about a second. The job had always left by then.

**Fix.** If the first state that a job offers in a stay is 200 steps past the stored one, a request to move it waits until that state is stored, or for 2 s. Drains do not wait.

**Test.** `MovingJobTest.aJobThatKeepsMovingStillHasItsStateStored` failed without the fix.

**Cost.** One slow move in each 200 steps of such a job. While the log is away, each move that follows an arrival within 2 s can be that slow, once the job is 200 steps behind.

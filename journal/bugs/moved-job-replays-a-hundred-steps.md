# A moved job replays a hundred steps

**Open.** Found by the second tester of the core (a model). Rank 3. It is a cost of [states that wait for the log](../states-wait-for-the-log.md), and 0.5.0 does not have it.

**How it shows.** Ten jobs pay four times a second, and a step takes 100 ms. Their zone is drained in 0.6 s. They then pay nothing for 4.7 to 8.4 s. With `offsite=none` the longest wait is 0.5 s, and on 0.5.0 it is 0.2 s.

**Cause.** A zone stores no state whose step is not shipped, and no move waits for the log. So `Workers.onReport` drops the state that the worker hands over, and the Seal has the last checkpoint. That is up to 100 steps old.

**Left to try.** Have the worker offer a checkpoint once its steps since the last have taken a second to compute, and not only after 100. Or have a drain ask for a checkpoint, and stop the job once that is stored.

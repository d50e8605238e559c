# Four deaths, and 192 stuck threads

**Found by:** a reader of the project's records (a model).

## Stuck threads: fixed for steps that sleep, and open for those that compute or sleep pinned

**How it showed:** Once 192 of a kind's threads ignored interrupts, its newly started jobs waited, and at 256 all did. After a restart every job is newly started, and the same steps took the threads again, so that stopped the kind's sound jobs too.

**Cause:** Java cannot end a thread, and a sound job cannot be told from the next that hangs without giving it one.

**Fix:** Two changes, both inside the worker.

- Tasks whose threads are lost go to a spare runner with virtual threads. One that sleeps for ever, on a lock or a socket, costs only its stack, so any number may, unless it is pinned (see below). Each is failed as hung in its turn, and the sound jobs behind it step.
- Jobs that have never paid may hold 192 threads, and those that have paid elsewhere 64 more. A Start already says which a job is. So jobs that hang at their first step, in whatever way, stop no job that has ever paid, after a restart or a move.

**Test:** `StepRunnerTest.aJobStepsHoweverManyOthersSleepThroughInterrupts` and `aJobThatHasPaidElsewhereStepsHoweverManyNewOnesComputeForEver`, which failed before.

On real processes, with a timeout of 2 s, 1,500 jobs that sleep all failed, a new job paid within 6 s, and five sound ones paused for 3.2 s at most through a restart.
Beside 300 that spin, the five paid again after a restart, with a pause of 8 s. On 0.3.0 they had paid nothing when the run ended, 43 s after it.

**Cost:** A kind may lose 320 threads in place of 256, and a worker's kinds together all but one of the carriers of virtual threads. The worker needs that one, so with one processor there is no spare. The spare begins two timeouts after the threads were lost, and gets through at most 320 hanging jobs in each timeout.
Jobs behind a lock that never opens now all fail, where most used to wait. The JVM gives no processor time for a virtual thread, so one that computes is charged its least share, and is failed up to fifty times later.

**What the tester of the spare found** (a model): each kind's spare could take all but one of the JVM's carriers, so two kinds took them all. On four processors, two kinds of 300 jobs waited for a class whose initializer never returned.
Five sound jobs of a third kind, whose steps used virtual threads, stopped and were failed as hung. On 0.3.0 they paid on. It also showed that such steps stop their own kind though they sleep, which the manual denied.

The spares of a worker now have one budget (`Carriers`), and a thread that is between steps counts against it. `StepRunnerTest.twoKindsThatComputeForEverLeaveACarrierForOtherVirtualThreads` hangs without that. In the tester's script the five make 20 payments of 20.
The cost is that a kind which has lost its own threads waits for a carrier that another such kind may hold for good, even if its own steps only sleep.

**Still open:** A step that sleeps pinned to its carrier, in native code or while it waits for a class's initializer, counts as one that computes, in all that follows.
From reading, the last carrier can still go: to steps that sleep unpinned and only then compute, to one that sleeps inside an initializer of its own (it looks asleep), or to a second worker in the same JVM.
`StepRunnerTest.soDoStepsThatSleepFirst` shows the first, and is marked as a known bug. A step that sleeps does not show whether it will compute, and counting every sleeper would bring the old bug back. Both remainders need a feature: steps that run in a process of their own.

192 steps that compute for ever stop their kind's jobs that have never paid. If they had paid before, 256 stop those that are newly started, and 320 stop all. `status` names the worker. `StepRunnerTest.soDoesANewOne` is marked as a known bug.
No limit on threads can cure that: each such step takes a share of the cores for good, so only ending its process frees anything.

**What failed:** The worker reported the jobs that held its threads as ending its process, so that the zone held them, and then exited to be restarted. With 300 such jobs and one worker, five sound ones then paid.
The tester of the fix (a model) gave two workers 1,500: after each round of exits, sound jobs that had been paying queued behind those not yet held, and paused for 21 s where 0.3.0 paused for one.
It also noted from reading that one job which hangs with a lock would get the sound jobs that wait for it held, and that nothing restarts a worker of `custody up`. That is worse than the bug, so it was undone.

**Turned down:** The zone could remember which jobs hung, but of 1,500 it knows only those that got a thread. A debugger's interface can stop a thread, but at any instruction, which could leave shared data wrong and so pay a wrong amount.
A helper process for the overflow would have to start beside hundreds of spinning threads. Computing every step outside the worker would work, and is another design of worker.

## Another worker takes the jobs that wait

A worker now names the jobs that find no thread, and their kinds. The zone gives those jobs to a worker that has threads, and [ranks](../ranking-workers.md) the first last for that kind. Drains are not offered its room. The jobs that have hung stay where they are.
So K17 now needs every worker of the kind that has room to have lost its threads, and starting one more worker ends it, unless 192 more endless jobs are waiting too.

**Test:** `WorkerRanksTest.jobsThatFindNoThreadGoToAWorkerThatHasSome…` failed before, and `SoundJobsTest` has this fault.

**Cost:** Endless jobs that had found no thread go along, and each takes one on the next worker. A worker forgets the kind ten minutes after its last such job has left, so it may then be given some again. A tester (a model) only read the fix, and found nothing.

**Why one worker alone still has the bug:** The sound job may be the last of any number that look alike, and each endless one keeps the thread that tried it. So no bounded number of threads in one JVM finds it.
We measured the first cost of a helper process that could be killed: on three cores, an empty JVM starts in 58 to 91 ms, and in 3.0 to 3.7 s beside 192 spinning threads. It would have to start again, and load the job's jars, for each batch of endless jobs, and a worker inside the user's own program could not start one at all. We did not build it.
Rewriting jobs' loops as they are loaded, so that an abandoned step sleeps, would miss loops in the JDK, such as a regular expression's, and would make a slow step keep its locks for ever. That was only reasoned.

## Four deaths

A job that halts its process is held only at the fourth death, as the manual says. A worker keeps nothing on disk, so a death leaves no word of its cause. The first makes all its jobs suspect, and the second narrows that to 512. At the third one job was on trial alone, but any death takes some job's trial with it:
simulator seed 6477 once blamed a sound job so, which stops its payments until someone retries it. Fewer deaths would trade a delay of seconds for that, or would start a dead worker's 50,000 jobs one at a time after every crash.
`WorkerPoolTest.oneDeathDuringItsLoneTrialDoesNotGetAJobBlamed` shows why the third is not enough.

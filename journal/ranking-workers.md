# Ranking workers

## The rule

`WorkerLink.rank` orders a zone's workers for one job, by its kind and its shard of the sink.

| Order | The worker |
| --- | --- |
| 1 | Is sound |
| 2 | Is suspected: the kind has only ever failed there |
| 3 | Is under 20 s old, while two others that young have died within a minute |
| 4 | Cannot pay: it does not reach the shard, or has no thread for the kind |

Every choice of a worker is made by `WorkerPool.best`, which takes the first that has room. A suspected worker comes before one that may crash, since otherwise one bad job would keep sound ones in a crash loop.

- A job that is paying goes only to a worker that ranks no worse. Evening out also avoids a suspected one.
- A job that has failed on a suspected worker goes to any that ranks no worse, and to each suspected one only once.
- A job that certainly cannot pay where it is goes to any worker that may.
- A drain is offered only sound workers' room, and the receiver checks that again. A worker that has not proved the kind first gets a [canary](canaries.md).
- A move by name goes where it is told to, so it is offered the room of all but the workers that others outdo in reach.

## The check

`SoundJobsTest` gives two zones workers with room for 4 to 94 jobs. Its faults never end: bursts of bad jobs, a crash loop of the jobs' own kind or another, and workers that are dead, broken, cut off from one shard or both, or out of threads. Jobs grow, move, are drained and are retired, and leaders change.
After each round, every sound job must pay between the 22nd second and the 30th, if a sound worker of its zone had room for it all that time. At the end every job must pay on a new worker, with no retry. `-Dworkers.seeds` and `-Dworkers.first` choose the seeds.

Its first form failed 17 of 300 seeds. The causes, and one that reading found:

- [crash-loop-keeps-its-jobs](bugs/crash-loop-keeps-its-jobs.md)
- [failed-job-misses-free-room](bugs/failed-job-misses-free-room.md)
- [outgrown-job-shuns-a-suspected-worker](bugs/outgrown-job-shuns-a-suspected-worker.md)
- [cut-worker-sheds-jobs-that-pay](bugs/cut-worker-sheds-jobs-that-pay.md)

With those fixed, one of 300 failed: [crash-loop-gets-sound-jobs-held](bugs/crash-loop-gets-sound-jobs-held.md).

## What the rule does not do

- A failed job keeps its room. So enough bad jobs can fill a sound worker, and sound ones then wait as in any full zone.
- A worker that has paid a kind and then breaks stays sound for the zone's own jobs. Its failed jobs wait for `job retry`.

# Joining moves, drains, standbys and takeovers

"Main" is release 0.4.1, and "the branch" is d0b71365.

## Choices

| Problem | Choice | Why |
| --- | --- | --- |
| Both lines changed the pacing of moves | The branch's `Pace`, with main's brake for a congested receiver, its window that expires after 5 s, its load by shard and its 2 MiB of small states | Each of main's rules has a bug behind it. The load by shard is an array, and is read only while the receiver lacks a shard |
| The branch moved a drain's choice of zone to `DrainDestinations` | Main's suspicion, trial jobs and brief Aborts moved there too | A drain to the standbys now passes over a suspected standby |
| `withProgress` replaced the drain that it was given | It only adds progress | A paused drain keeps its count of unsettled moves, in whichever order the two are applied |
| `Pace` takes a rehearsal's wait for a queue | Left so | It concerns only the first runs to a new worker, and the window grows fourfold in a round trip |

`Transfers.describe` visits open moves only for a drain that is not running, so it needed no change.

**Speed.** 200,000 jobs over four lossy links of 250 Mbit/s, in alternating runs on 32 cores. The branch took 40.2, 40.5 and 44.3 s. The join took 56.3, 37.0 and 42.2 s.
In the run of 56.3 s the machine waited 850 core-seconds for its host, against under 100 in the others.

## Findings

| Problem | Fix | Test |
| --- | --- | --- |
| [A run on a backup erased standby copies](../bugs/run-on-a-backup-erases-standby-copies.md) | A cold or restored zone places and releases none. A restored one counts none | `StandbyCopiesTest.aRunOnABackup…` and the two after it |
| A new worker rehearsed an empty state in a drain to the standbys | It rehearses the copy | `DrainToStandbysTest.aNewWorker…` |
| [An undo missed a reassigned job](../bugs/undo-misses-a-reassigned-job.md) | It reads the pages of history | `MaintenanceTest.soDoesAJob…` |
| [A drain omitted a job that was taken over](../bugs/drain-omits-a-job-that-was-taken-over.md) | The Takeover names it | `TakeoverTest.aDrainNamesAJobThatItsZoneTakesOver…` |
| An undo exited with 0 while jobs were away | It names them by the sink's heads and exits with 1. It points to the drain before, and waits for unsettled moves | `DrainIT.anUndoNames…`. The wait has a test only of the count that it reads |
| A late copy could restart an undo | The server doubts it, as it does a drain's | `RerunCallsTest` |
| Each election began the silence before a takeover again | It uses the logged silence of write-offs, and its own timer is gone | `TakeoverTest.electionsAtTheSink…` |
| `standby set` silently withdrew a consent | It keeps it, and says so. `never` withdraws it | `StandbyCopiesIT` |
| [Payments never recovered from a cut](../bugs/payments-never-recover-from-a-cut.md) | Less parity and fewer small batches on a narrow link | `RecoveryTest.theParity…`, `SinkWritesTest.writesGather…` |
| A restored zone disputed a job that was taken over | It notes the Takeover | `TakeoverTest.aZoneThatComesBackFromAnOldDisk…` |

An undo could instead follow a job through later round trips, or go on to the drain before. The first needs a walk through other zones' epochs. The second would undo an old, deliberate drain whenever the command is run again.

## Wrong guesses

- We expected a drain to count a move that a Takeover had made void. Main's rule for refused Seals already covers that, and `aDrainDoesNotCount…` now shows it.
- We expected elections in a standby to put off a write-off. Its idle rounds take about 8 s, so an election every 16 s does not. With very many jobs that have no copy they take longer, which was not tried.

## Not settled

By reading, a restore that nobody can notice may lose the move of a copy from a long-silent standby to another. The holder would then count a copy that was erased, until the job next stores a state.

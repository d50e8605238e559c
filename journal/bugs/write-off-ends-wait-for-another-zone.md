# A write-off ends the wait for another zone

**Found by** the tester of [the fix that caused it](restored-sink-repays-a-drained-job.md) (a model). After a restore, writing off z03 let in a job that had left z01, which was still awaited, and 17 steps were paid again.

**Cause.** Any trial of a write-off let a silent zone's jobs leave. Another fix, made in the same hour, had the command use that trial to ask how long the *other* zones had been silent.

**Fix.** Only a trial that says `intended` does so, and the command says that only of the zone that it was given. The model has no write-offs: one gives that zone's evidence up by design.

**Test.** `RestoredSinkTest.aWriteOffFirstLetsInTheJobsThatHadLeftAnAwaitedZone`, whose new lines failed before.

**Cost.** While such a job is held back, another zone's write-off fails, until the awaited zone answers or its own write-off is run.

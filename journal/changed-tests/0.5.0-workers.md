# Tests of workers that changed in 0.5.0

| Test | Change | Why |
| --- | --- | --- |
| `ZoneReportsTest.aLeaderThatTakesNoPagesGetsWhatFitsInAMessage` | Deleted | Every leader since 0.4.0 takes pages, and no older one can run beside this release. `aLongListGoesAPageAtATime…` covers long lists |
| `StalledJobsTest.aZoneKnowsByItselfThatTheSinkIsWaiting` | Replaced by 0.4.1's `…OrHasJustResumed` | Both lines added it. 0.4.1's also requires that the shard is still named for ten seconds after it resumes |
| `SimulatedWorker` | Stricter: a task for a version that it lacks fails the test | The real worker's loop would end there |

# Promises about workers

| The two statements | What holds now | Test or proof |
| --- | --- | --- |
| A job never runs in two places; or it is paid once, but may be computed many times, even by a paused worker after it has left | No two workers pay for one epoch, and no step is paid twice. Computing cannot be held to that | A worker can be paused between its last check and its next instruction for any time, and cannot be told from a dead one. So either a job waits for it for ever, against promise 4, or it may compute once more. A crash before a payment also makes someone compute the step again, which is why steps are deterministic. `KnownFailuresTest.aWorkerPausedWhileItsJobMovedWakesAndStopsWithoutPaying` shows that such a step pays nothing. A sandbox would be a feature, and would change no payment |
| A Seal fences its job; or it does so only once the sink stores it, and the receiver may compute before that | The receiver pays nothing before the fence, and computes before it only if the sender's worker has confirmed that it stopped. No move is done before the fence | A write that a worker has sent can be delayed for any time, so only the sink can stop it, and it hears of a record only after the zone has made it. Having the sink freeze the epoch before the Seal would close the gap, as would a Stop that waits for writes in flight. Either adds a round trip to the sink, and two trips of 340 ms break promise 5. A step that is paid in the gap was due, is paid once, and is replayed by the receiver. `EarlyStartTest.aStoppedJobStartsWithoutTheSinkAndPaysOnceItsAdmitIsThere` and `aJobWhoseWorkerWasSilentWaitsForTheSink` |
| A sealed job runs nowhere; or a worker that missed its Stop pays until the fence | The second, by the proof above. The glossary now says so | `WorkersTest.aJobThatIsSealedWithoutItsWorkerKeepsItsTimeToo` |
| Jobs that hang do not stop their kind; or 192 stuck threads do | The stronger for any number that sleep. Hundreds that compute for ever can still make others wait, reported and unpaid | [Only ending the process frees those, which did more harm](../bugs/K17.md). `StepRunnerTest.aJobStepsHoweverManyOthersSleepThroughInterrupts`; `soDoesANewOne` is marked as a known bug |
| No job or caller ends a process or holds up others; or a job may end four workers, or hoard memory | A worker whose heap stays full ends, and its jobs go on elsewhere. Any number of killers are held, through elections. Four deaths remain | Fewer [would blame sound jobs](../bugs/K17.md#four-deaths), and a process for each step would be a feature. None of it pays wrongly. `WorkerProcessIT.aWorkerWhoseHeapStaysFullEndsSoThatItIsStartedAgain`, `StalledJobsTest.overAThousandKillersAreAllHeldThroughAnElection` |
| The same; or a full disk ends a replica | It ends | A replica that cannot write may confirm nothing, so it is down either way. It is one of the minority that promise 2 allows for |
| The same; or callers have no quotas, and a stranger can use up a port's connections | Idle strangers make room for others, callers take turns, and past a bound they are refused. A flood of handshakes can still crowd others out | A caller is not known before its handshake, so only the network can tell a flood from its victims. Quotas would be a feature. Neither loses or misstates anything. `HttpListenerTest.strangersWhoSayNothingKeepNobodyOut`, `QueriesTest.aFloodIsRefusedOrWaitsAndAnotherCallerPassesIt` |
| A job that calls `System.exit` is held at once; or only if it does so on its step's own thread | The second. After an exit on another thread it is held at the fourth death | [The first cannot be kept](../bugs/exit-on-another-thread-never-found.md) without holding sound jobs |

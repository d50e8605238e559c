# Running every test in minutes

**Problem.** `./test` took 44 to 49 minutes on 32 cores, and two of five runs in CI failed on a flaky test. It ran six stages in series. Maven ran each module's unit tests in one JVM, and the process tests shared five JVMs. Nobody knew where the time went, since no timings were kept.

All figures here come from 8 cores of a 32-core virtual machine whose load average was 45 to 170. So they are single, noisy runs, and CPU seconds say more than wall time. The same cluster's start took 26 to 34 s of CPU, depending on that load.

On all 32 cores, with a warm Maven repository, a whole run in a fresh clone then took 543 s, and 618 s beside other load. The prediction below was 10 minutes.

## Where the time goes

One whole run, in a fresh clone with an empty Maven repository, before the last two changes in the next table:

| Jobs | Count | Tests | Seconds of CPU | Seconds in a slot |
| --- | --- | --- | --- | --- |
| Process tests and the outside check | 73 | 203 | 7,927 | 5,633 |
| Unit tests in real time | 129 | 1,333 | 978 | 1,708 |
| Tests in simulated time | 92 | 950 | 1,492 | |
| Planted bugs | 27 | 27 | 404 | |
| Models | 1 | | 381 | |
| Linters | 3 | | 362 | |
| This build, its start-up cache, and the last release | 3 | | 406 | |

**Our wrong guess** was that process tests mostly wait. They use 1.4 of a slot's 2 cores. A cluster of 15 JVMs takes about 30 s of CPU to start, and 0.6 of a core to idle. So a run is bound by CPU, and 12,000 s of it cannot take under 6.3 minutes on 32 cores.

## The design

- `xargs -P` hands out jobs, and JUnit's console launcher runs each. Maven only builds. Surefire cannot pin a fork to cores or give it a namespace, and cannot mix modules in one queue.
- A slot has two cores. The plan was eight slots of four, but a test leaves most of four cores idle. Two is also the smallest machine that we support, so every run tests that size.
- Work that never waits for the real clock runs at the lowest priority on all cores. It fills the third of each slot that is idle, and cannot slow a test that has timeouts. On a full machine it runs last: `RaftSimulationTest` took 610 s for 185 s of CPU.
- A job's process namespace ends whatever it leaves behind. It also makes the CPU of daemons count towards the job.
- `durations` only orders the jobs. The list of jobs comes from the sources, so a stale line cannot lose a test.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| One queue, longest first | The slots' 7,341 s pack into 525 s on the 14 slots of 32 cores. That is computed from the run above. With the build it predicts 10 minutes |
| A job for each method of long classes | `DrillIT` was one job of about 800 s. Its longest method takes 83 s |
| The start-up cache for the test's JVM, and the replicas that it restarts | 747 to 697 s of CPU on four sample jobs (7%) |
| Repeated commands in the test's JVM | A further 697 to 627 s on those (10%). `DrainIT` gains most, 205 to 161 s. A launch costs 1.2 s |
| Planted bugs compile only the patched files | 15 s of CPU each. Before, each ran Maven, and none ran in CI |
| The quick compiler for short tests of the rules | 186 to 84 s of CPU on seven classes |
| The quick compiler for Maven | About 90 to 50 s of CPU for a build. The second figure is of a rebuild, so it flatters |
| Seeds on all cores | No less CPU, but `RaftSimulationTest` is no longer 185 s on one core |

The four sample jobs were `JobsIT`, `DrainIT`, `RestartIT` and `ReshapeIT#aDeadReplicaIsReplaced`.

## What failed

- **JVM flags do not make a cluster cheaper.** Its start and 20 idle seconds took 41 s of CPU. Without huge pages, with a small young generation, with one processor, or with other compile thresholds, they took 40 to 47 s. Interpreting alone took 66 s.
- **The console's linters ran in the checkout,** beside the tests. Their `node_modules` made `./custody` take the sources for changed, and it deleted the jars under every running test. Linters now run on a copy.
- **Stopping a planted bug's test at its first failure** missed two bugs, whose expected failure comes from a later case.
- **Searching the whole log for a planted bug's evidence** took the line that says a test has started for its failure. Only failures are searched now.

## Counts

No test and no seed was removed to gain time. [Changed tests](changed-tests/fast-tests.md) lists the one that was replaced.

| | 0.3.1 | When this was written |
| --- | --- | --- |
| Test classes | 254 | 271 |
| Test methods, counted in the sources | 1,626 | 1,793 |
| Seeds of `SimulationTest`, `RaftSimulationTest`, `BadInputTest` and `CopySimulationTest` | 500, 2,700, 60, 4 | The same |
| Cases of the models | 136 | 152 |
| Planted bugs that CI runs | 0 of 27 | 36 of 36 |

The runner was shown to fail for a class that is missing, has no test, throws as it loads, exits or halts with status 0, or hangs, and for a method that does not exist.

## Flakes

The earlier ones had three causes. Tests took ports from each other, which namespaces end. Clusters starved each other, which slots end. And some tests timed what they could have ordered: a drill's fault now lasts `until` its move is answered.

Later ones are in [changed-tests/flakes.md](changed-tests/flakes.md). Two were bugs in the product: [a slow token](bugs/rotation-gives-up-on-a-slow-token.md) and [a dial that a stopping replica answered](bugs/dial-answered-by-a-stopping-replica.md).

Three bounds remain by design. Drills and the outside check hold the product to the 30 s of promise 4. `RollingUpgradeIT` allows a payment to be 2 s late. And every wait has a limit that catches a hang. A machine that starves a slot for that long still fails them.

## Two cores

Two cores are one slot, so each test runs as it does here. But the jobs then run in series, which we estimate at two to three hours. Only fewer or cheaper clusters can shorten that. Six classes could share one again, which would save about 150 s of CPU.

**We have not run `./test` whole on two cores.** We ran its jobs through `lab/runner/job`, each under `taskset` on one of four pairs of cores of a busy host. For part of that time, a job of the lowest priority shared each pair. The runs were spread over three commits.

| Jobs | Result on two cores |
| --- | --- |
| All 85 process tests | 103 of 104 runs passed. `RollingUpgradeIT` failed once, on the dial above. It passed one run before that, and one after the fix |
| The outside check | Both runs with [the present flags](two-cores.md) passed. Their longest stalls were 19.5 and 24.9 s, so a much slower machine would fail |
| Linters, models, planted bugs and tests in simulated time | All 199 passed. `RecoveredSinkTest` failed every time at one commit, and passed at the last |
| Unit tests in real time | 26 classes passed. The other 121 were not run here. They take two minutes in all |

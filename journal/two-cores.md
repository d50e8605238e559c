# Restarting on two cores

**Problem.** The outside check runs 16 to 18 processes, and kills them all at once. On two cores, transfers then stalled for 46 to 50 s. Promise 4 allows 30.
[An earlier fix](putting-off-optimizing.md) changed a running JVM's flags, and was reverted.

## Where the CPU went

We summed each thread's time from `/proc` over a whole check. Of 1,517 s of CPU, the optimizing compiler took 335, the quick compiler 196, and practice 130.
The launcher's flags switch off the JVM's own ways of putting off work while its optimizer is behind. That suits a machine with cores to spare. On two cores the optimizers never caught up, and the machine was full for the whole run.

## Options

Each row is one run on two cores of a busy host. The faults are random, and the host's speed varied, so small differences mean nothing.

| Flags | Run, s | CPU, s | Restart of all, s | Longest stall, s |
| --- | --- | --- | --- | --- |
| Optimize early, and practise | 841 | 1,517 | 87 | **46.0** |
| The JVM's usual thresholds, and no practice | 528 | 880 | 33 | 25.7 |
| The same, while other work took a third of the cores | Ended early | | 59 | **58.3** |
| Only the quick compiler, everywhere | 411 | 598 | 30 | 14.8 |
| The same, but the sink has the usual thresholds | 566 | 884 | 39 | 14.7 |
| That again, beside a job of the lowest priority | 458 | | 26 | 19.8 |
| **Chosen:** workers have the usual thresholds too. The check's servers ran under `nice -n5` | 500 | 736 | 25 | 19.5 |
| The chosen flags again, on a later commit and a busier host | 611 | | | 24.9 |

The first and fifth runs also failed on [a wrong claim of the check](changed-tests/flakes.md) about archiving. We did not measure `nice` by itself.

**The rule** is in the launcher. With one or two cores no process practises or optimizes early, and a zone's replica has only the quick compiler. Nothing changes with three cores or more.

- The usual thresholds alone left too little margin.
- The sink keeps its optimizer, since it is the busiest process of a federation.
- A worker keeps its optimizer, since it runs users' code. The check's job hashes its state in Java. That took 26 s of CPU in the fifth run, and 4 or 5 in runs with the optimizer.

**The price.** A zone's replica that has two cores to itself loses what optimizing saves. That was [a fifth to a third](move-cost.md#compiler-flags-side-by-side) of its CPU, and we did not measure it again. The first moves on such a machine are slower too. The launcher cannot tell whether a machine is shared, and `nproc` may not see a container's quota.

**Our wrong guess** was that the optimizer was the whole cost. With no optimizer at all, the cluster still takes over a core between faults.

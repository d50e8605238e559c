# Putting off optimizing

**This design is not in the product.** Commit 350c4c8e has it, and the next change to this note reverts it. It writes into the JVM's own memory by an unsupported route, which is too much risk for a server that pays money. The check that it was meant to fix still failed with it. The rest of this note describes that commit. [two-cores.md](two-cores.md) has what replaced it.

**Problem.** On two cores the outside check saw moves stall for 50 s, after it had killed every process. Its logs show no handover then, only slow starts and elections.
We counted each thread's CPU in another run. For over four minutes, the optimizing compilers took about 30% of it and practice 9%. A low priority does not help much, since these threads always want a core and the others often sleep.

| Option | Verdict |
| --- | --- |
| A lower priority still | Not tried. A collection waits for a compiler that loses its core inside the JVM |
| The check's servers under `nice` | Stopped early. Its proxies got more CPU, and the compilers' share did not fall. It would also change only the test |
| A directive that excludes methods for a while | The JVM never optimizes such a method again |
| Only the quick compiler, if the machine is busy at the start | A passing shortage would slow the process for its whole life |
| The JVM's test interface, `WhiteBox` | It needs a jar that no JDK ships |
| **Raise the JVM's thresholds while it runs** | Chosen |

**The rule** is in `Rest`. If the optimizer waits for a core ten times as long as it runs, it rests eight times as long as it waited, and at most 8 s. It also rests for a process's first 3 s.
Meanwhile no more methods are queued for it, new code is compiled without profiling, and practice waits.

**The risk.** The JVM has no supported call to change those options. `JvmOption` finds them in the table that HotSpot exports for debuggers, and writes them directly.
We write six numbers, which decide only when a method is compiled and whether its profile is used. Two are set to -1, which the command line would refuse. Each is first compared with the value that the JVM reports. If anything differs, the process warns and optimizes as before.
`ThresholdsTest` checks the effect on a real JVM. Run it first when the JDK changes.

## Results

All runs shared their two cores with other work.

| Build | The outside check on two cores |
| --- | --- |
| Before | Failed, with a stall of 50 s |
| This rule with no first rest, and flags close to [this patch's](patches/optimize-crowded-zones.patch) | Passed, with a stall of 21 s |
| This rule, with the product's flags. The run got about 1.3 cores | **Failed.** The longest stall was 16 s, but a drain that spanned the faults took 196 s, and the check allows 180. It moved all its jobs. Restarting every process took 96 s of that time |

After that restart the optimizers took about 3% of the CPU, not 30%. They still took a quarter of it in the first 20 s.

**Not measured.** Optimizers that share cores make each other wait, so replicas that start together may become warm later than before. Twelve on six busy cores took 79 to 107 s, and we have no run without the rule. A drain that is short of cores was not timed either.

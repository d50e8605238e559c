# Start-up

## The problem

Every process is a JVM that loads gRPC, Netty, TLS and protobuf before it can say a word: 5,400 classes
for `custody job show`, and 6,600 for a replica. The target for a command is 300 ms. The demo starts
16 JVMs and must end within a minute on two cores. Without a cache it took 65 s, 46 of them before the
cluster was ready.

## What was tried

The figures in this section come from a 32-core machine at a load average of 70 to 90, so they compare
options and no more. They are CPU seconds, user and system together, unless they say otherwise.

**Which cache.** JDK 25 can record a training run's classes in an ahead-of-time cache. By default it
also links them, and keeps method profiles. Means of five runs, with only the quick compiler:

| Cache | Size | `job show` | `--version` |
| --- | --- | --- | --- |
| None | | 3.00 | 1.12 |
| Linked, trained on a cluster and commands | 80 MB | 2.74 | 1.65 |
| Linked, trained on `job show` alone | 48 MB | 2.38 | 1.44 |
| **Unlinked, no profiles, trained on a cluster and commands** | 64 MB | 2.26 | 1.16 |

The first guess was the default, linked cache ("Start from an ahead-of-time cache that the launcher
makes once", db3f362). It made `--version` slower than no cache at all. A linked cache loads every class
in it at start, so a command pays for RocksDB, Raft and CEL. A second cache for commands would have
helped, but the unlinked one beats that too, and serves every process.

**Which compiler.** The demo on two cores, one run each:

| Cache | Compilers | Ready after | Wall time | CPU |
| --- | --- | --- | --- | --- |
| None | both | 45.7 s | 64.7 s | 125 |
| Linked | both | 37.5 s | 57.3 s | 110 |
| Unlinked | both | 33.7 s | 47.5 s | 91 |
| Linked | quick only | 21.8 s | 33.3 s | 62 |
| **Unlinked** | **quick only** | 20.7 s | 31.7 s | 59 |

A third of the CPU went to optimizing code that ran once. So the demo's processes, the end-to-end
tests' and short commands use only the quick compiler (07f068c). Servers keep both, and so do the
commands that can chew through much data: checking a file of 100,000 jobs took 2.0 s with one and 1.6 s
with both.

**What did not help.** G1, which maps the cache's heap instead of copying it, and turning off profile
replay or Netty's flight-recorder events each changed `job show` by less than 10%.

## The second round

On an idle machine `job show` still took 1.7 s and `status` 1.3 s. We had read a timeline of class loading,
seen no one cause, and concluded that only a native image would help. That was wrong. A CPU profile of each
thread, and `strace` for the waits, showed these:

| Cause | Cost | Cure |
| --- | --- | --- |
| At exit the JVM waits for threads in native code, and Netty's sit in `epoll_wait` | 300 ms, and no CPU, so no profile showed it | Stop them first |
| BoringSSL 130 ms, the JDK's table for P-256 80, gRPC and epoll 50, protobuf 40, opening 60 jars 60, and AWS-LC 370 | All but the last one after another | `Preload` does each on a thread while picocli works |
| picocli's Java 5 class files, which the cache refuses | About 100 ms | The build gives them stack maps (`Restamp`) |
| Netty's allocator starts the flight recorder's metadata | 55 ms | A property |
| `job`, `move` and `lineage` profiled their code for a compiler that never ran | | Only `import`, `list`, `--file` and `departures` keep it |

With loading on several threads, the choice of cache turned round. These are medians of seven, in ms of wall
time and of CPU, on 12 shared cores at a load of 35 to 55. All but the first cell are with the cache at a fixed address:

| Cache | `--version` | `job show` | `status` | `verify` |
| --- | --- | --- | --- | --- |
| Unlinked, shared with the servers | 436, 695 | 1,501, 3,065 | 1,151, 3,292 | 1,037, 2,328 |
| Linked, commands only, with method profiles | 685, 568 | 767, 1,946 | 633, 2,109 | 886, 1,764 |
| **Linked, commands only** | 525, 468 | 828, 1,681 | 630, 1,913 | 1,088, 1,430 |

So the commands that call a site, and `verify`, have a linked cache, and everything else keeps the unlinked one.
Making both takes 21 s on two cores, against 18 s for one.

Before and after, alternately, on 12 shared cores at a load of 28 to 40. Each cell has the medians of two rounds, in ms:

| Command | Before | After | CPU before | CPU after |
| --- | --- | --- | --- | --- |
| `--version` | 184, 261 | 139, 196 | 351, 446 | 296, 388 |
| `job show` | 1,709, 1,299 | 674, 477 | 3,140, 2,217 | 1,481, 1,144 |
| `status`, 3 zones | 1,313, 1,284 | 485, 489 | 2,301, 2,035 | 1,589, 1,509 |
| `verify`, 1,000 hops | 897, 843 | 760, 650 | 2,560, 2,431 | 2,267, 1,974 |
| `lineage export`, 1,000 hops | 1,936, 1,686 | 813, 698 | 4,144, 3,738 | 2,002, 1,835 |

At a load of 20, `EvidenceBenchmark 5 1000` gave 525 to 599 ms for `verify` and 738 to 845 ms for the export.

**What we did not keep.**

| Option | Result |
| --- | --- |
| The cache at a fixed address (`ArchiveRelocationMode=0`) | 25 to 45 ms faster. Not worth a predictable address in a process that holds an operator's keys |
| The JDK's Ed25519 for `verify` and `export`, not AWS-LC, whose signed jar is hashed on each load | 822 to 679 ms, and 1,181 to 1,044. It checks 15 times slower, so it would need a rule for when to switch |
| Only the quick compiler for `verify` | 822 to 725 ms, but big exports need the other's SHA-256 instructions |
| Huge pages | The same median. It warns on a kernel that has none |
| A small heap; compiling four times later | 654 and 699 ms, against 551 |

## The third round: replicas

`everything-killed` restarts 11 JVMs at once, and on two loaded cores it broke promise 4. We guessed that 3.5 s was a
fixed wait before the first election. There is none: a trial begins with the floor, and that time was cold handshakes.
Both cores were busy throughout, so only CPU counts. This is a profile of all 11:

| Cause | Share | Cure |
| --- | --- | --- |
| The quick compiler, which local clusters told to compile ten times sooner | 36% | Only from 8 zones up. It is now 24%. |
| Loading, linking and resolving classes, and generating lambdas | 21% | The servers' cache is linked too |
| Inflating AWS-LC, BoringSSL and epoll into temporary files, and hashing the first | 5% | The build unpacks them into `lib/native` |
| The JDK's P-256 | 4% | A process that loads AWS-LC anyway checks certificates with it |
| Full collections, in 12 places, as the quick compiler's small code cache grew | 1 to 5% | Reserve the usual size |
| The drill, making a channel for each poll of each starting replica | About 10% of the cores | It first tries a bare socket |

There was one real wait. A winner that was still applying its log said "I do not lead", slowly, and so workers backed
off for up to 3 s. It now holds their streams.

Three replicas started together on two cores, until one leads. Medians of three, at a load of about 60:

| | Wall time | CPU for each | Resident |
| --- | --- | --- | --- |
| Before | 4.0 s | 2.9 s | 178 MiB |
| Before, with the usual compiler thresholds | 3.2 s | 2.3 s | 172 MiB |
| After | 2.4 s | 1.6 s | 175 MiB |

The scenario's longest blackout, of which 2 to 5 s is the outage itself. It ran on two cores of its own, but a busy
host slowed those: the same start took 2.1 s of CPU at one time and 4.5 s at another.

| Load on the other cores | Before | After, or with most of the cures |
| --- | --- | --- |
| 25 to 130 | 26.5 and 26.6 s | 18.3 s, a stall of **15.2 s**. On the way: 18.8, 19.4 and 20.1 s, and up to 24.6 s with a profiler |
| 160 to 200 | 44.1 s | 31.5, 32.5 and 35.8 s, which are stalls of 27.1, 28.4 and **31.1 s**; a stall of 34.2 s with a profiler |

So the margin is wider by a quarter, and cores at half speed can still break the promise. The price is memory: a lone
replica under the launcher's G1 holds 193 MiB five seconds after its start, where it held 170, in one run each.

The commands gained little. At a load of 155, in ms of CPU: `job show` 2,052 to 1,987, `status` 2,775 to 2,514, and
`lineage show` 2,658 to 2,088. They now reflect without generating code. Two lost the unlinked cache and got worse:
`--version`, which now uses none, 627 to 741, and `--help` 1,381 to 1,623.

| Not kept | Result |
| --- | --- |
| AWS-LC for every command's certificates | `job show` took 660 ms either way: its classes are signed, so the cache refuses them |
| The same, with that jar's signature removed | 580 ms. But a JDK that demands signed providers would probably fail its self-tests. |
| No huge pages; compiling three times later; reflection without generated code in servers | No change that we could see |
| Less inlining in the quick compiler | About 15% less CPU at a start, which is the noise, and it would slow all later work |

## The design

The servers' cache has since gained method profiles: see [event-loop.md](event-loop.md).

- The launcher makes the caches on first use, since they fit only one JDK build and one set of jars. It is done in
  the foreground, so nothing is left running, and under a lock.
- One training run, `WarmUp`, is a whole cluster inside one JVM. It starts the other, `Rehearsal`, which runs the
  usual commands against it.
- The launcher compares the caches' time with each jar's, and never uses a stale one. If training fails,
  it runs without a cache and does not try again until the jars change.
- A server never makes the caches: its service user cannot write to the installation.
- The launcher puts `lib/native` on the library path. Without it, each library unpacks a copy of its own.
- picocli is given only the command that was named, since it reflects on all that it is given.
- The launcher finds the JDK with shell built-ins alone.

## What is left

Commands that call a site miss 300 ms. This is roughly where a `job show` of 550 ms goes, scaled from traces on a busier machine:

| Part | ms |
| --- | --- |
| The JVM, and linking the cache's classes | 200 |
| picocli, with the libraries loading beside it | 120 |
| The federation file and certificates | 40 |
| The first handshake and the sink's answer | 130 |
| The zone's answer, and exit | 60 |

What remains is code that runs once, in the interpreter. A native image would remove it, but needs another
toolchain. So would a resident helper, but that is a process that holds the operator's keys. Programs that make
many calls should use the client library, or one command with a file.

## Large inputs

On the same busy machine, in wall time, with start-up included:

| Command | 100 jobs | 100,000 jobs |
| --- | --- | --- |
| `job import` | 1.8 s | 7.3 s, and 4.2 s when run again |
| `job list`, as a table | 1.7 s | 4.1 s |
| `job list --json`, `--csv` | | 3.7 s, 3.5 s |

The worst gap was `job list | head`, which took 3.7 s: Java ignores a closed pipe, so it fetched every
page. The same silence let `job list > file` exit with 0 on a full disk. Output is now checked after
each row.

With 2 million jobs in 8 zones, on 12 shared cores at a load of 65 to 95:

| Task | Before | Change | After |
| --- | --- | --- | --- |
| `job list` | 37 s | Fetch a page ahead, and read every zone at once, merging by id | 9.5 and 13 s |
| Checking the file, before the first job is sent (load 30) | 17 s, half of it collecting garbage | Keep each request as bytes (12 s), and collect in parallel | 7.3 s |
| `job import` | 179 s, at another load | | 248 s |

The import is the cluster's work. In a run of 400,000 its processes used 0.45 ms of CPU a job, and the command
0.03. We guessed that the window of 4,000 creates held it back, but 16,000 was no faster: 8.6 and 11.1 s for
150,000 jobs, against 9.0 and 9.1. The sink leader's profile is flat, at 55 microseconds a job. A zone of
`custody up` spent 38% of its CPU in full collections once it held 400,000 jobs, eight times what its heap is
sized for.

Reading the window's code found a bug: 4,000 big states overflowed the client's bound of 256 MiB, and the rest
were reported as refused. The window now counts bytes too.

## Redials outran cold handshakes

The outside check, on two cores of an overloaded machine, killed every process and found a transfer stalled for 44 s. All 15 replicas
listened within 4 s of each other, and then elected nobody for 40 s. A replica allowed its first dial to a sibling 10 s, and every later one
2.5 s. The first dial is nearly always spent on a sibling that is not yet up. So each cold handshake was abandoned half done, and the next
began behind it. Now a dial that follows a failure gets 10 s too, and only one that follows silence gets 2.5. The price is that a cut which
resets connections and then swallows dials can keep two replicas apart for 10 s, once.

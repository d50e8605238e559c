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

## The design

- The launcher makes the cache on first use, since it fits only one JDK build and one set of jars. That
  takes 17 s on two cores. It is done in the foreground, so nothing is left running, and under a lock.
- The training run, `WarmUp`, is a whole cluster inside one JVM, with the usual commands run against it.
- The launcher compares the cache's time with each jar's, and never uses a stale one. If training fails,
  it runs without a cache and does not try again until the jars change.
- A server never makes the cache: its service user cannot write to the installation.
- picocli is given only the command that was named, since it reflects on all that it is given.
- The launcher finds the JDK with shell built-ins alone.

## What is left

The 300 ms target is missed, and no run on an idle machine has said by how much. At a load average of
50, the means of ten runs of `./custody` were 0.42 s for `--version`, 1.6 s for `status` and 2.2 s for
`job show`. A timeline of class loading shows no one cause:

| Part of `job show` | Share |
| --- | --- |
| The JVM, and opening the jars | 11% |
| picocli, whose Java 5 class files the cache does not take | 23% |
| The federation file and certificates | 13% |
| Netty, gRPC and native TLS | 26% |
| Two handshakes and two calls, interpreted | 27% |

Only a native image or a resident helper would remove most of that. The first needs another toolchain,
and the second is a process that holds the operator's keys. Programs that make many calls should use
the client library, or one command with a file.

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

# Steps that hang

**Nothing is decided, and [K17](bugs/K17.md) is open.**

Java cannot end a thread. So the worker has four quotas of threads and a spare runner, and 192 steps that spin for ever still stop their kind. A process can be killed, so we measured what it costs to compute steps in one.

[The prototype](patches/step-in-a-child-process.patch) sends states through a pipe to a second JVM, which sends them back. These are one run's figures, on a busy machine, for both processes together.

| State | At a time | CPU for each step |
| --- | --- | --- |
| 256 B | 1 | 14.5 µs |
| 256 B | 128 | 0.6 µs |
| 16 KiB | 1 | 35 µs |
| 1 MiB | 1 | 2.2 ms |

I expected the pipe to rule this design out. It does not, if steps go in batches. These obstacles remain:

- `Worker.start` takes instances of jobs, which cannot be sent to a process. That is a released interface, so such workers would keep today's runner, or lose its protections.
- Killing the process frees its threads, but a sound job must still get a turn among thousands that hang. So the queues by a job's history stay.
- A kill also ends the slow, sound steps beside the one that hung.
- Each kind costs a JVM's memory, and its start. Neither was measured.

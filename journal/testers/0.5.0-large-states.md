# Testing drains of large states

A model tested [sending states ahead](../send-ahead.md) on real processes, at 36bced69, on six cores of a busy machine. It found no bug.

Its jobs had states of 4 KiB to 4 MiB, which changed, grew and shrank. Each payment named the hash of the whole state before it, and a script recomputed them all.

| Tried | Result |
| --- | --- |
| 25 drains of up to 600 jobs, each with one fault or order: kills and pauses of leaders, workers and whole zones at either end, a wiped follower, a cancel, a pause, new rules, an upgrade of the jobs | 10,228 payments and 1,112 instructions were right. Each drain's count matched the zones' |
| A drill over lossy links, with ten faults, a cut of 33 s and an undo | The promises held |
| A takeover of the receiver, and one of the sender, in mid-drain. An undo, and an eviction with no pace | Every payment was right |
| A peer on 0.4.1, a worker of 0.4.1 and a sink at format 6 | Seven drains ended, and every payment was right |
| A search of one of the receiver's disks after a drain | No sleeping job's state was in the clear, not even a live job's |
| Two emptied zones, after a drain whose sender lost its leader and was cancelled | All six replicas were down to under 2 MiB within 182 s. At 300 s none had a state in the clear, or a file of values |

## Not tried

Restored zones, write-offs, rotations of keys, damaged or full disks, wrong clocks, receivers short of room, the limits of 128 MiB and 1 GiB, and the worker in Node.js. That no key leaves without its Seal was only read in the code.

## A lead

A4 says that an Abort logs no key. But `Decisions.judge` strips a repeated parcel only if it has a large state, or is refused again. So a key that comes after its Seal's Abort may be logged while the ciphertext still waits. That Seal did name this zone, and its policy admits the job, so no promise breaks. It was not reproduced.

## A drain that gave up, once

On a link of 1 Mbit/s with 1% loss, a drain of two states of 4 MiB and ten of 20 KB gave up after 147 s, and named three jobs as left. Every payment was right.
A second run ended in 129 s, and a paced drain beside it, which sends nothing ahead, in 123 s. Such a state needs over 30 s, so it cannot go ahead in time, and that try spends 30 s of the drain's two minutes of patience. That may be the cause, but it was not shown. It has [since been repeated and mended](../one-clock.md#a-drain-that-gave-up).

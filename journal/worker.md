# The worker

**Problem.** At full size 40 workers share one machine with 123 replicas, hold 50,000 jobs each and make 33,000
payments a second between them. In a drain one of them must hand back 150,000 states, and others must have them
paying, in about 2 s. And the jobs are other people's code, which will throw and hang.

## Shape

| Choice | Instead of | Why |
| --- | --- | --- |
| A job is a row in one thread's table, and its step is a pure function | A virtual thread for each job | Not built. A Stop must be answered at once with the last confirmed state, whatever the job is doing. With a table that is a lookup, and the simulator can run the same core. |
| Steps run on other threads, a pool for each kind | Steps on the table's thread | One step that hangs would stop every job and every move. The Node example does this, and says so. |
| The watchdog counts its own checks | Comparing clock readings | A process that was paused would blame whichever job was running. |
| Replies find their run by identity | By job and epoch | An epoch can be stopped and started again from an older state. A late reply would confirm the wrong step. |
| A job's first payment goes ahead of periodic ones | One queue | It is the one that ends a move's blackout. It takes every other turn for a thread, has its own window, and is marked for the sink ([sink.md](sink.md#first-payments-waited-behind-periodic-ones)). |
| The first new step after each start is computed twice | Every step, or none | It catches most non-determinism before anything is paid, at no cost to steady running. |

## What a payment costs

`WorkerBenchmark` runs one worker process over TLS against a zone and a sink that answer at once, so the figures
are the worker's alone. Jobs have 256 B of state and pay once a minute. The machine was busy; the three runs
below were side by side, each with 50,000 jobs, the serial collector and two reported processors.

| | CPU a payment, first 30 s | After 3 minutes | RSS then |
| --- | --- | --- | --- |
| Jobs wake in slots of 50 ms | 140 µs | 44 µs | 274 MiB |
| The same, with only the C1 compiler | 89 µs | 52 µs | 240 MiB |
| **Slots of 250 ms** | 78 µs | 27 µs | 261 MiB |

The first guess was that the cost lay in steps and hashing. But in a burst a payment costs only 13 to 18 µs, start
included. CPU by thread showed the rest: in 30 s the step thread took 137 ms, the table's 289 ms and the network
threads 724 ms, about 1 ms for each of 20 messages a second. So the cost is in messages, and the fix was to send
fewer. A job that sleeps for 25 s or more now wakes in a slot of 250 ms, at most 1% late, and the lateness does not
add up. Forty such workers need about 0.9 of a core in all, and send the sink 160 requests a second in place of 800.

An idle worker has an RSS of about 135 MiB, and 50,000 jobs add about 80. It creeps up after that, since each payment
leaves an old state in the old generation, until the heap's cap forces a collection.

## A drain

Times are from the first order to the last report or payment. Cold is a process that has never run a job.

| One worker | Cold | Warm |
| --- | --- | --- |
| Stops 150,000 jobs and sends their states | 0.6 s | 0.2 to 0.5 s |
| Starts 50,000 and has each paid | 0.9 s | 0.4 s |
| Starts 150,000 and has each paid | 1.5 to 2.2 s | 0.8 to 1.3 s |
| The same, with the parallel collector | 1.0 s | 0.5 s |

Stopping and starting overlap in a real drain, and the arrivals are spread over zones, so workers fit the 2 s.

The flight recorder shows no hot method: the highest is the job's own step, at 7%. The collector's log explains more.
Young collections take 0.6 s of a 1.5 s start and two thirds of a warm one, because every step is computed at once
and then waits for the sink's window, long enough to be copied. The parallel collector halves the time but took
160 MiB more and brings threads to every one of 40 processes, so the serial one stays. Computing steps only as the window
opens should save the copying. It is not built: it needs a window for each kind, or a kind that hangs would hold up the rest.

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
160 MiB more and brings threads to every one of 40 processes, so the serial one stays. Steps are now computed only as a
[window](#memory) opens.

## Bad days

Each of these was seen on real processes of 0.2.0, which chose a job's worker by a hash of its id and never looked again.

| What happened | Result |
| --- | --- |
| A drain into a zone whose worker lacked the kind, or the memory | The drain succeeded, and the jobs stopped paying |
| A rolling restart | The last worker started had no jobs, for good |
| SIGTERM | The same 3 s gap as SIGKILL |
| A worker reached its zone but not the sink | Its jobs counted as running, and paid nothing |
| Two workers reported every 5 s | They traded a job for ever, a signed record each time |
| 1,000 jobs hung | They took all 256 threads, 10 s at a time |
| One job ended its process | It killed three workers in 10 s |
| 60 states of 4 MB stepped every 10 ms | Their checkpoints filled the log ahead of moves |

The options below were weighed by reasoning. Only the chosen ones were built.

### Memory

One number, a job's footprint, is counted alike by the worker, its zone and the zones that send to it. The zone counts by its
log, from the moment that it chooses a worker, since a drain sends thousands of jobs between two reports. The worker's own count only corrects for growth.

Room travels in the pong and not in the advert, which all 39 peers would log each time that it changed. A sender subtracts what it has sent
since. Several senders see the same room, so they are offered 90%, and the receiver still aborts what does not fit: the job then runs where it was.
A zone with no worker at all makes moves wait, where one that lacks the kind refuses them. The first is usually a restart.

While the sink was down every job computed its next step and kept both states. Dropping results past a budget would be simple, but computes
a drain's steps twice. So a step is charged before it is computed, in a window for each kind and shard. A slow step is let off its charge, or 32 hanging
states of 1 MiB would close the window.

The windows bound memory and gain no CPU. In `WorkerBenchmark` with 150,000 jobs, twice side by side on a busy machine, a warm start and payment took 17.5 and 19.7 µs
before and 18.7 and 21.3 after, and a stop 6.9 and 8.2 µs before and 6.1 and 6.4 after. The RSS at the end fell from 826 and 862 MiB to 740 and 760. The guess that
the copying of waiting steps was most of a start's cost was wrong, at least with G1.

### States that grow

Room was checked only when a job arrived, so 2,048 steps that each left 4 MiB could end the worker before its table heard of one.

| Option | Verdict |
| --- | --- |
| Check when a result reaches the table's thread | Too late: results pile up while it is busy |
| Charge every step for the largest state | A window would hold eight steps |
| Fail the job | It did nothing wrong, and would wait for an operator |
| **The step's thread claims the growth, or drops its result** | Chosen. Steps that do not grow take no lock |

Such a job is tried again each second. What it lacks is reported as used, so the zone sends no more and evens out. A step for which hanging ones have left no thread now waits in the same way.

### One way to change hands

Leaving, being cut off and having too many are one pass over a worker's jobs: stop a run as a move does, store its states, and reassign it. Only the test for an heir differs.
A job goes only to a worker that is strictly better placed, so none can come straight back. Idle workers probe the sink. Otherwise a sink that is down for
everybody would look like the fault of whichever worker had a step due.

### Hanging steps

More threads only move the limit. Virtual threads are not preempted, so a few spinning steps would stop all. But a step is pure, so a slow one can be interrupted and begun again
when there is a place among the 64 threads that may wait. Jobs that have paid here have 64 more, and threads that newcomers can never take.

### A job that kills its worker

| Option | Why not |
| --- | --- |
| Note each step in a file before computing it | The next worker is on another machine |
| Halve the suspects at each death | 14 deaths for 10,000 jobs |
| Start a dead worker's jobs one at a time | Every ordinary failover of 50,000 jobs would take 50,000 round trips |
| **Groups of 512, then one at a time** | Three deaths, and an ordinary failover waits for no more than 100 local round trips |

`System.exit` costs only the first death, since the shutdown hook can see whose thread called it. A trial computes the step after a replay without waiting
for the sink, and drops the result. The danger is blaming a sound job. Three workers that die together are dropped one after another, and each would seem to have died of
its trials, so a trial begins only on a worker that was heard in the last 600 ms, and one whose stream is still open blames nobody.

That was not enough. Simulator seed 6477 killed four workers in three seconds, two of them just before their trials began, and a sound job was held until someone
retried it. Lone trials also run back to back, so any death among them would have blamed somebody. A lone trial now begins only on the heels of a report, and a job is
blamed at its second lone death. That costs a fourth worker; the figure below is from before.

### On real processes

| Case | Now |
| --- | --- |
| 700 states of 1 MB drained into a worker with room for 243 | The dry run says 243, that many go, and all keep running |
| A rolling restart of three workers with 900 jobs | 300 each |
| The gap in payments after SIGTERM; after SIGKILL | 0.2 s; 3.2 s |
| Two workers that report every 5 s | Two Reassigns, then none |
| 1,000 jobs that hang | The longest gap of a sound job that pays each second is 1.3 s |
| A job that halts its process, among 10,000 | Named at the third death, 13 s after the first |
| 60 states of 4 MB that step every 10 ms | Small moves take 0.1 s, as without them |

A worker of 0.2.0 was run against these sites: it paid, took and gave up jobs in drains with old and new workers, and finished a loan.

## Pauses, log lines and wake-ups

These came from profiles of real clusters on an 8-core virtual machine, and none from where we had looked. The table's own work for a Stop or a Start is under 2 µs, so messages in columns
would have gained little, and the protocol is unchanged.

| Change | By itself |
| --- | --- |
| **One log line a turn,** where a stand-in worker wrote one for each arrival | In a cold drain, logging fell from 14 µs a job to under 1. It had been three quarters of the table's thread. Workers with real jobs never paid it |
| **A payment overwrites its job's small state and receipt,** and alarms are lists. Before, each left about 450 bytes alive for a minute | With 50,000 jobs and the serial collector, young pauses went from 45 to 105 ms to means of 16 to 39. A Stop waits out each. States that vary in size still allocate |
| **The table runs on the thread of the sockets** | We expected to save a third. At 200 lone moves a second a worker took 0.142 of a core against 0.145, or a tenth less as a share of that run's total: within the noise |

In a cold drain a worker now takes about 7 µs to stop a job and 9 to start one, where it took 8 and 25. These are from samples of part of one drain, with its periodic payments and collections. The JIT compiler adds 4 and 15
on other threads. `WorkerBenchmark 150000 60`, with G1 and no start-up cache, sends one run of 512 Stops at a time:

| | Cold | Warm |
| --- | --- | --- |
| A Stop's CPU, compiler included | 12.7 µs | 4.3 to 5.3 µs |
| A run's round trip, at the median | 3.5 ms; 29 for the very first | 1.5 to 1.7 ms |
| A Start and its payment | 53 µs | 15 to 24 µs |
| A periodic payment | 47 µs | 24 µs |

**A run is answered in under 2 ms only once the code is compiled.**

## A false "no room"

A review suspected that `status` could report jobs without room where there was some. It could. The leader looked again at 1,024 such jobs every 500 ms, so 50,000 stayed stopped, and reported,
for 25 s after room was made. It now looks at each tick for as long as it finds some.

The test of that never passed, which showed a second fault. That timer, and the one which forgets promised room, began at 0, and a monotonic clock may be negative. Then neither ever rang. Linux's never is, but half of the simulator's are, so those
seeds had not exercised either. No other timer in `core` has the fault.

# States over TCP, one pace, and spare time

A model tested a88c5826 for half an hour, on four cores of an overloaded machine. It found no broken promise. Trust no timing here.

## Tried on real processes

| What | Result |
| --- | --- |
| 900 jobs with 42 MB were drained back and forth 19 times. Meanwhile 0.4.1 was upgraded one process of each site at a time, and finalized. Then TCP sockets between zones were black-holed as they appeared, and then UDP lost 3%, and then all | Each of 5,969 payments had the amount that its state gives, with no gap or repeat. The audit passed |
| The emptied zone's disks after that | No state was left in clear after 148 s |
| Two cancelled drains of 64 KB states, over TCP | Of 1,960 jobs that were never sealed, the receiver's disks had none in clear, and the sender's had all |
| A drill that cancels a drain, destroys the zone in the next, and kills, pauses and wipes its standbys' processes | The promises held |
| A takeover of 17,008 jobs by a leader that is stopped 60% of the time, with kills, and then a takeover of that standby | None was stranded either time, so the copies that wait for a takeover were made |
| A drain on a wide route, while big moves fill one of 3 Mbit/s | It still filled 69% of the uplink |
| Three drains with one destination cut, while the uplink narrows and widens | The promises held |

## Spare time that comes late

Seeds run each slice of spare work at once, and encrypt at once, so they never see either run late. A patch delays both by up to 1.2 s. About 480 seeds with it found no fault in the product.
It was left out of 0.5.0, since it changes what every seed plays, and planted bugs rest on fixed seeds. From 0.6.0 on, a fifth of the seeds have it, as `LateWork`.

With it, seed 880077 showed a fault in the simulator's `Books`. When a recovery lost a job's whole chain and the chain came back, they took the job's latest version for its first, and called a right payment wrong. That is fixed, and has no test of its own.

## Leads

- In one of those three drains, the route of 340 ms and 3% loss stayed at about 2 Mbit/s for 12 s after the uplink had widened to 100, until the near zone came back. In the other two it rose within 4 s. We got no run of the earlier pace to compare.
- By reading only: when a worker has 16 MiB on its way, `Scheduler.flush` moves every job that awaits a trial to `StartBacklog`. That reads all their states, and puts most back in line. So a dead worker's big states may be read many times.
- By reading only: a takeover's Starts share the one reader thread with queries, so a slow query may hold them up.

## Not tried

- A leader that is starved enough to gather for 400 ms, other than by chance.
- The erasure of unclaimed ciphertexts, beyond `LeftoversIT`.
- A policy that is tightened, or a certificate that is revoked, while a socket carries states.
- Going back to 0.4.1, and a mix of releases on slow links.

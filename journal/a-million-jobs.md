# A million jobs on separate machines

## The question

A zone of a million jobs has 17 GB of states, and each of its three replicas stores them. With its receivers that is over 100 GB, which one test machine cannot hold. So only separate machines can answer these:

1. Can such machines hold 17 GB, and carry 1 Gbit/s in packets of 1,200 bytes? Three machines can answer that.
2. Is the zone drained within 300 s, with a receiver's leader killed halfway, and can it be refilled?
3. If it is destroyed, do its jobs all pay elsewhere within 120 s of the order?
4. If it is sick, is it drained to its standbys within 180 s?

The last three need five zones and the sink, with a machine for each replica, and one machine for the drill. That is 19.

## What the machines can do

They are virtual machines with AMD EPYC cores and 4 GiB for each core. Their links are tunnels, which one thread on each machine serves. Their speeds vary by up to twofold, and each run had new ones.

| Measure, with `dd` and `iperf3` | Result |
| --- | --- |
| Free disk | 24 GB |
| Writing 4 GB, then one sync | 260 to 410 MB/s |
| One TCP connection; four | 1.1; 2.3 Gbit/s |
| UDP in packets of 1,200 bytes, to one machine | 1.0 Gbit/s at most. At that rate it lost 0.2 to 0.8%, and once 3.9% at half of it |

A drain at 1 Gbit/s has its leader send that much, and twice as much again to its followers. These tunnels cannot carry that. **So the ordinary drain ran with half the bytes and half the uplink,** and still kept the leader's tunnel 97% busy.
A takeover and a drain to the standbys send no state out of the zone. Those ran with all 17 GB.

## The method

[lab/benchmarks/README.md](../lab/benchmarks/README.md#on-separate-machines) has the steps. The scenarios were:

```sh
big-zone refill 0.5 --jobs 1000000 --seed 4101 --seconds 500
big-zone takeover 1 --jobs 1000000 --seed 4101 --seconds 140
big-zone sick 1 --jobs 1000000 --seed 4101 --seconds 120
```

- The big zone, z01, had machines of 8 cores, as did the sink and the drill. The four other zones had 6. Each zone's machine ran a replica and a worker. Processes had the launcher's flags, and workers `-Xmx12g`.
- The other zones held 100,000 jobs, and traded 30,000 a minute. All jobs together paid 25,000 times a second. The sink had one shard, with its off-site log in SeaweedFS on the drill's machine.
- Round trips from z01 were 10, 192, 90 and 340 ms, and 175 to the sink. Every link lost 1% of its packets. The MTU was 60,000, which spares TCP inside a site some work. QUIC sent 1,200 bytes.
- **The network could cap only each pair of sites.** So z01's uplink was four equal caps, and its payments did not share them. Losses came singly, and not in bursts.
- The sick zone's 150 Mbit/s were split by guess: 70 to the sink, and 20 to each standby. Those links lost 4%, and one follower was down.
- The other zones' uplinks had no cap but their tunnels.
- The destroyed zone was gone for about 75 s before the order. So every one of its jobs was due, and had to replay about eight steps and pay.
- A profiler ran on some leaders for 6 to 25 s of each run.

## The runs

Every run is listed. Times of stops and of other moves are over their floors.

### Drained and refilled

This was one run of 7ff824f7. A receiver's leader was killed 65 s into the drain, and started again 10 s later. The promises held in 1,100,496 jobs, 5.6 million records and 18.6 million payments.

| | Drain | Refill, by an undo | Floor; target |
| --- | --- | --- | --- |
| A million jobs and 8.6 GB, in | **174 s** | 184 s | 300; 150 |
| Share of 500 Mbit/s that states filled | 79% | 75% | 70; 90 |
| Stop at p99, states up to 128 KiB | 140 to 162 ms | **273 to 582** | 300; 50 |
| The same, 0.5 and 2 MiB | **541 and 734 ms** | **352 to 741** | 300; 50 |
| Latest payment | **1.6 s** | 0.7 s | 1.5; 0.5 |
| Other moves' p99 | 145 ms | 115 ms | 150; 50 |

The links were the limit: the bytes alone need 138 s. The sender's two threads for its loop were each a third busy, and the sink's loop 38%. The sender's disk never held more than 0.5 GB above what it had before.
In the refill the median stop was 130 to 170 ms over, against 45 in the drain. The four senders seem to keep that much in a queue. That was not traced.

**The next limit is the one thread for UDP.** It was 62% busy at 500 Mbit/s. While standby copies were made in another run, it was 95% busy at about 760 Mbit/s: 19% for parity, 17% for `sendmmsg` and 14% in QUIC. So these cores could not have filled 1 Gbit/s with that build.

### Sick, and drained to its standbys

| | First run | Second run | Floor; target |
| --- | --- | --- | --- |
| A million jobs and 17 GB, in | 68 s | **49.5 s** | 180; 45 |
| Payments' lateness meanwhile, p99 and most | **Over 200 s** | 0.64 s and **6.1 s** | 1.5 s at most |
| Stop, p50 and p99, states up to 16 KiB | | 0.9 and **1.7 s** | 300 ms at p99 |
| The same, 4 MiB | | 3.2 and **6.6 s** | |
| Other moves' p99 | | **1.8 s** | 150 ms |
| Promises | **Not checked** | Held, in 17.7 million payments | |

The first run was fd6a2410 with the takeover's three changes below. It met its floor, and [held up every payment for minutes](bugs/drain-to-standbys-stalls-payments.md). It also [made no standby copy](bugs/busy-sink-answers-only-stale-reads.md) meanwhile. It was stopped while it fetched its evidence.
Drills of 30,000 jobs had hidden this: their searches of the ledger would take under 4 s.

The second run had the fix for the stall, and the sink's confirming of replays from memory. Its workers also handed back no state. That alone cut what z01's leader received from 140 MB/s to 5.
The limit is now z01's loop, at 82%. A quarter of that looks for an older copy as each job leaves, and could be read ahead. The drain's pace is not tied to what the standbys can start, so 20,000 jobs were stopped at once.

### Destroyed, and taken over

| | First run | Second run | Floor; target |
| --- | --- | --- | --- |
| A million jobs and 17 GB had replayed and paid, after | **72.6 s** | **85.4 s** | 120; 20 |
| Changes of leader in the four standbys | 9 | 0 | |
| The standbys' own moves over the whole run, p99 and most | 11.8 and 22.5 s | 8.4 and 14.5 s | |
| The sink's loop was busy | 85 to 90% | 40 to 60% | |
| CPU that the host withheld from z04's leader | 0.1% | 9 to 35% | |
| Jobs stranded; promises broken | 0; 0 | 0; 0 | |

Making the first copies took about four minutes. In the first run 99.8% of jobs were protected again 210 s after the order.

The first run was 92b96eeb with the count below. The sink's loop was the limit, and 56% of it read the ledger to confirm replays. The standbys [lost their leaders](bugs/takeover-unseats-standbys-leaders.md) too.
The second had all the changes here, and the sink's confirming from memory. **It was no faster.** Its machines were worse, so these two runs cannot show what the changes gain.

| Change | By itself |
| --- | --- |
| The command and the drill count the waiting jobs at the sink, and no longer list them | 20 round trips for a million, in place of 200. Not timed |
| A takeover's rows are read ahead, on the decoder's thread | Applying takeovers fell from 34% of a standby's loop to 9%. The two profiles cover different jobs |
| At most three steps are on their way to the log | Not measured apart from the limit on the states that a turn reads. Together they ended the elections |

The limit is now each standby's leader. All of its 4 GB pass through its loop on their way to its workers, and in a profile of 6 s, reading them was 58% of that loop. Reviews of copies for erasure were 10%.
The same leader copies those 4 GB to the next standbys, and stores 4 GB from them.

The roofline is about 15 s. Two thirds of a standby's states cross its tunnel to workers, which takes 10 s. The sink must take a million records, replays and payments.

## Wrong guesses

- A drill of 50,000 jobs had suggested 150 s for a million. It ran on a few busy cores. On 20 cores, the same code took over 200,000 jobs of 1,000 bytes in 8.3 s.
- That drill's suspect was the pace of a round. A round took 2% of the loop.
- I expected a drain to need twice its states on the sender's disk. It did not.

## The second set of runs

### The questions

These were written before the machines were started.

5. After the later work on links and pacing, is the healthy zone still drained and refilled with every promise kept, when a receiver's leader is killed halfway? What share of the uplink do its states fill?
6. The same for the sick zone, by an ordinary drain. A million jobs' payments must then share 150 Mbit/s with the states, which a small drill does not show. Neither run fits one machine's disk.
7. Do 40 zones on 19 machines still hold 400,000 moves a minute, at a p99 under 500 ms? One machine of 32 cores is full at a tenth of that.
8. Once its cause is fixed, does a job that moves into a standby start promptly during a takeover of a million jobs?
9. This one was added after the sick run, and before its repeat. With the pace fixed, do a million jobs' payments stay on time beside the sick drain? Both collapses came in its first eight minutes, so the repeat ends there.

### What differed in the method

Every run is listed. The seeds were new. The set took about 290 core-hours.

```sh
big-zone refill 0.5 --jobs 1000000 --seed 5207 --seconds 460
big-zone sick-refill 1 --jobs 1000000 --seed 5208 --seconds 2400
big-zone takeover 1 --jobs 1000000 --seed 5207 --seconds 170
rising-rates 5209 50 30000 120000 200000 300000 400000
```

- The healthy run and the takeover were laid out as before. Round trips from z01 were 10, 264, 103 and 340 ms. **The healthy run again had half the bytes and half the uplink.**
- **The sick run had all 17 GB, and one uplink that payments and states shared.** The network caps only pairs of sites, so the four other zones and the sink were put in one site. So every round trip from z01 was 175 ms, and the others' own were about 2 ms with no loss. Its `link` lines were rewritten to match.
- That uplink carried 150 Mbit/s each way, and lost 4% of packets, singly. A test with plain UDP got 134 through from one machine, beside 8 from each of two others. Each machine has a queue of its own there. So only the worker on the leader's machine shared a queue with the drain, where on a real uplink all three would.
- The sick run's receivers had 4 cores, its sink 6, and its off-site log a machine of 2. The zone stayed sick during the refill.

### Drained and refilled, healthy and sick

Both are f26b1029. A receiver's leader was killed halfway through each of the four parts, and started again 10 s later. In a refill that is z01's leader.

| | Healthy drain | Its refill | Sick drain | Its refill | Floor, healthy; sick |
| --- | --- | --- | --- | --- | --- |
| States, and the uplink in Mbit/s | 8.6 GB; 500 | The same | 17.2 GB; 150 | The same | |
| A million jobs, in | 191 s | 191 s | 1,189 s | 1,167 s | 300 s; none |
| Share of the uplink that states filled | 72.3% | 72% | 77.0% | 78% | 70; 60 |
| Stop at p99, all but the two largest sizes, ms over | 185 to 260 | **319 to 682** | Not known | **435 to 669** | 300 |
| The two largest | 280 and **624** | **331 to 761** | Not known | **613 to 2,155** | 300 |
| Payments' lateness at p99 | 0.44 s | 0.44 s | 13.5 s | 0.46 s | |
| Latest payment | **3.1 s** | **2.3 s** | **46.5 s** | **24.1 s** | 1.5 |
| Other moves' p99, ms over | 128 | 131 | **169** | **237** | 150 |

The promises held in both runs: in 18.4 million payments and 5.6 million records when healthy, and in 74.0 million and 7.6 million when sick.

**The healthy drain was slower than the first one,** which took 174 s. The host withheld 5 to 29% of the sending leader's CPU, and its tunnel's thread used nearly all that it was left. So the machine probably was the limit, but one run cannot rule out the code.
The killed leader was replaced in 0.1 s. The moves that were on their way to it took up to 3.3 s, which fits the latest payment. Why they took so long was not traced. The first run's took 1.9 s.

**The sick refill had two more faults than planned.** With a follower already down, killing z01's leader left it no majority for 14 s. And the machine of z05's leader and one worker was lost for good, four minutes in. Other moves took up to 17 s in that refill, and we did not trace them.
That worker's log was lost too. The check reports stops of up to 24 minutes, probably because it then takes a job's next start for its first. Payments show that those did not happen, but the true p99 is not known. The median was about 165 ms over.

### A worker's link collapsed beside the drain

The sick drain's late payments were [a bug](bugs/drain-starves-a-workers-payments.md). The worker that shared the drain's queue fell back to gRPC 2.5 and 7.5 minutes into the drain.

Simulated links did not show it while payments came at random moments. They did at once when three workers paid in four bursts a second, as real ones do. Below, a run is a minute of that, with or without stalls of the wire. It counts as stalled if a payment took over 4 s. The others' latest took under 1.5 s.

| Rule | Runs that stalled, with no stalls of the wire | With stalls of up to 150 ms |
| --- | --- | --- |
| As it was | 3 of 4 | Not run. With up to 40 ms, 4 of 4 |
| [A burst is taken to last as long as the pace allots it](patches/pace-stretch-by-busy-time.patch) | 2 of 16 | 1 of 4 |
| [A burst is ignored unless a queue explains its delay](patches/pace-trickle-by-queue.patch) | 3 of 8 | 3 of 8 |
| [A sample spans the pause between bursts](patches/pace-longer-pause.patch) | 2 of 16 | 4 of 16 |
| **A brief sample at most halves the rate** | 0 of 16 | 0 of 16 |

Each loser removed one way for a burst to mislead. A trace then showed another: a full queue can drop nearly all of a burst. Bounding the fall covers them all. The rule that landed also keeps such a sample from raising the rate.
Letting slow links rise four times as fast cut one stall from 31 s to 8, and was dropped.

**It has a cost on very narrow links,** where the first fall is right. These are four simulated seeds each.

| | Before | After |
| --- | --- | --- |
| A first backlog of 1 MB on 2 Mbit/s | 5.0 s | 5.6 to 5.8 s |
| One of 5 MB on 10 Mbit/s | 5.1 to 5.3 s | 5.4 s |
| Wire bytes a byte, for single moves of the mix on 2 Mbit/s with a queue of 300 ms | 1.4 to 1.5 | 1.7 to 2.2 |

At 30 Mbit/s, times differed by a few percent either way.

**On the machines, the fix held.** The repeat was 08cc883d, on the same seed and new machines. Its drain was cancelled after 485 s, no leader was killed, and the off-site log was on the drill's machine.

| | Before, the whole drain | After, its first 448,049 jobs |
| --- | --- | --- |
| Payments' lateness, p99 and most | 13.5 and **46.5 s** | 0.48 and 1.04 s |
| Times that a worker fell back to gRPC | 2 | 0 |
| Share of the uplink | 77.0%, and about 75% over its first 13 minutes | 71.8% |
| Stop at p99, states up to 1 MiB; of 4 MiB | Not known | 278 to **491**; **736 ms** over |
| Other moves' p99 | **169 ms** over | **255 ms** over |

The promises held in 22.6 million payments. A drain's share rises as it goes, since the payments leave with the jobs. The other moves crossed no capped link, and why they were slower was not traced.

### The takeover again

The guess was right: [a moved job waited behind the taken-over ones](bugs/moved-job-waits-behind-takeover.md). This run was f26b1029 with that fix. A profiler ran on one leader for 8 s.

| | The second run, above | With the fix |
| --- | --- | --- |
| A million jobs had replayed and paid, after | 85.4 s | 83.1 s |
| A moved job's stop, p99.9 and most | 16.9 and 38.1 s | 5.6 and **7.0 s** |
| The standbys' own moves, p99 and most | 8.4 and 14.5 s | 4.4 and **6.9 s** |
| The longest stop, less the longest move | 23.6 s | 0.04 s |
| Jobs stranded; promises broken | 0; 0 | 0; 0 |

The last row but one is what the fix gains. The quicker moves are probably the machines' doing.

Moves still take seconds. One cause can be read in the code. A turn of the loop gives its input 2 ms, and may then spend 10 ms or more reading states for Starts. But some verdicts took 2 s after the Starts had thinned out, while new copies were being made. Neither was changed.

### Forty zones

This repeats [the earlier measurement](separate-machines.md#forty-zones): 2 million jobs on 19 machines of 8 cores, an MTU of 1,500, CUBIC, no loss and no off-site log. [The benchmarks' page](../lab/benchmarks/README.md#forty-zones) has the steps.
The earlier scenario had not been kept, so this one was rebuilt from its description. Zones had the flags that the manual always gives a shared machine, and the optimizing compiler.

Three runs had the same machines, in turn. Each began cold, and had 50 s at each rate. The new build was d6766164 with the fix to the pace. The last two runs left out the first 100 s, so 0.3% of their moves found the job already there.

| p99 in ms, at moves a minute | 30,000 | 120,000 | 200,000 | 300,000 | 400,000 | CPU withheld from the busiest zone's leader near the end |
| --- | --- | --- | --- | --- | --- | --- |
| New | 383 | 400 | 387 | 432 | **607** | 35 to 42% |
| 0.3.1 | | | 448 | 493 | **508** | 1 to 13% |
| New | | | 427 | 454 | 477 | 1 to 9% |

**So 400,000 held in one run of two, and 300,000 in both.** The promises held in both new runs. The run of 0.3.1 was stopped before its check. An earlier start had no sink, by a mistake in our script, and made no move.

These runs show no loss against 0.3.1, which missed too. In the first run p99 rose from 455 to 705 ms by tens of seconds, and the busiest machine was only 12 to 15% idle at the end. In the third it was 29 to 41% idle, and under 0.3.1 22 to 30%.
The withheld CPU is the likely cause of the miss. No run was profiled.

## Open

In order of likely gain:

1. Read the states of starting jobs on another thread than the loop.
2. A standby's own moves [take seconds](#the-takeover-again) during a takeover.
3. Have new copies wait while a takeover runs. That would delay protection, so build both.
4. A far standby gets fewer copies: 180,000 at 340 ms, against about 270,000. Its window of 8 MiB spans the trips to it and on to the sink. So the near ones have more to take over.
5. Counting and listing the waiting jobs keeps the sink's reader 50 to 85% busy in a takeover.
6. Repeats of old steps can starve the sink's other payments. The drain no longer makes them, but the sink's side was not tested again.
7. A link whose rate has fallen does not regain its share beside another process's backlog. Several bad bursts within 5 s could still take a worker there. So could a worker whose bursts last over 40 ms, which is about 30,000 payments a second.
8. In simulation, a lone worker that uses 40% of a link of 2 to 30 Mbit/s sends each burst too fast for a queue of 50 ms. Its payments take up to 1.5 s, and 2.3 to 2.8 times their bytes. The fix did not change that.
9. Moves to a leader that is killed in mid-drain take up to 3.3 s, though the election takes 0.1.
10. A refill stops its jobs for about 100 ms longer than a drain, at the median.

**Not run:** a healthy drain at the whole 1 Gbit/s, a shared uplink with unequal round trips or losses in bursts, a leader killed in a drain to the standbys or in a takeover, and forty zones with standbys or an off-site log.

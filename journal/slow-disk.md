# Why the disk slowed in an evacuation

**Problem.** At a fifth, other zones' moves were about 610 ms over at p99, where 0.3.1 had 352. In each run the disk slowed for 10 to 15 s. Yet it took three times as many bytes from 0.3.1 without slowing ([the figures](measuring-evacuations.md#what-the-disk-did)).

All figures here come from a virtual machine whose disk and host were busy with other work. Its file system is ext4 with no journal, and it passes freed blocks to the disk at once.

## Which moves are slow

The scenario's other moves never touch the drained zone. They run among its four receivers. In a trace on 12 cores, their p99 was 288 to 336 ms over, whichever zone they went to. Small states had 297, and medium ones 339.
They waited 3 ms at p99 to be started, so the drain's limits do not hold them back. On those starved cores most of the rest was spent in the trips. On quiet machines, [their p99 followed the syncs](evacuation.md#at-a-fifth): 77 ms in the one run with no slow stretch, and 246 to 839 in the others.

## The disk by itself

[Three scripts](patches/disk-experiments.patch) write as the replicas do, and time the syncs of a small file meanwhile. First, 15 logs wrote 750 MB/s for 4 s.

| How they wrote, and what was freed | A small sync's p50 and p99, ms |
| --- | --- |
| Nothing was written | 1.3; 8.0 |
| Appends | 1.8; 8.5 |
| Into preallocated files | 1.9; 9.5 |
| With direct I/O | 1.1; 5.9 |
| With both | 1.6; 6.3 |
| Appends, while about 300 MB/s were freed in steps of 4 MiB | 1.5; 7.7 |
| Appends, while whole files were deleted as fast | 1.4; 13.9 |
| Appends, while about 950 small holes a second were punched | 0.9; 4.4 |

**Wrong guess.** We suspected the holes, or the way that files grow. Neither slows this disk. Longer runs showed what does.

| Run | MB/s |
| --- | --- |
| Appends at 900 MB/s, with nothing freed | 900 for 18 s, and then about 370 |
| Appends at 1,200 MB/s, with nothing freed | 1,240 for 8 s, and then about 380 |
| The same, but each log deletes its older files at once | 810 to 1,090 for all 24 s |
| The same, but each log overwrites one file | 1,200 for all 24 s |
| Appends at full speed | About 1,100 for 16 GB, and then 350 |
| Then, after a pause of 30 s | 705 for one gigabyte, and then about 330 |
| Then, after the oldest 4 GB were deleted | 390 to 770 |
| Then, after the newest 4 GB were deleted | 1,090 to 1,830 |

**The disk slows to a third once it holds 10 to 16 GB of new data.** The bytes written do not matter, if they are soon freed or overwritten. It behaves like a write-back cache before a device of 370 MB/s. We cannot see the host, so that part is a guess.

This fits the drills. Set-up leaves 10 GB of states on the sender's three replicas, so a drain starts near that limit. It then adds six copies of each state, and the sender freed its part 10 to 20 s later. Two of the three slow stretches ended about when that freeing had caught up.
Release 0.3.1 deleted its log within seconds, and drained at about half the speed.

## Options

| Option | Verdict |
| --- | --- |
| Preallocate, or use direct I/O | Not built. See the first table |
| Use dead files again as segments of the log | Not built. The sender would stop growing, but would no longer shrink. Erased states would also stay in the spare files |
| Log only what has changed at a Seal | [Not built](state-store.md#not-built) |
| Sweep every 2 s | Tried. A sweep reads every pointer, at about 0.7 µs each. A million jobs would spend a tenth of a core on that, and make much garbage |
| **A sweep's period follows its work** | Kept. It is a second for each 30,000 pointers, or 8 ms for each step if that is more. It lies between 1 and 10 s, so a zone of a million jobs sweeps as before |

Two smaller changes came with it.

- A sweep's steps keep to a timetable. They used to rest after each step, so a slow disk made the sweep late, which kept the disk slow.
- A log wrote 256 KiB of zeros ahead of each small batch that passed the end of its file. In a drain, the next big batch overwrote them. It now writes none until 256 KiB of small batches have followed the last big one.

## What each change gains

These are single drains of 80,000 jobs and 1.4 GB on 12 cores, with a fifth of the other moves. They filled only 35 to 40% of the uplink, and the disk did not slow. So they show bytes, and no gain in time. Their answers were not checked, and the last had another seed.

| | Most that all disks grew, MB | Zeros written, MB | All bytes written, MB |
| --- | --- | --- | --- |
| Before | 5,644 | 850 | 11,608 |
| A sweep every 2 s, and fewer zeros | 2,568 | 76 | 10,359 |
| **The period follows the work,** and fewer zeros | 2,028 | 66 | 10,181 |

So a drained zone needs less spare room on any disk. Most of the growth that remains waits for the log, which gives up a segment only once the next 128 MiB are written.

The third script plays a whole fifth: it writes 12 GB, and then drains 100 MB/s for 30 s. We ran two delays in turn.

| The sender's bytes are freed after | Seconds spent in syncs of over 20 ms | The slowest sync, ms |
| --- | --- | --- |
| 12 s, as before | 12.7, 9.2, 13.2 | 432, 217, 298 |
| 3 s, about as now | 2.4, 28.8, 6.8, 7.9 | 229, 321, 676, 485 |

The old delay gave slow stretches like the drills'. **The short delay usually shortens them, and does not end them.** In its second run the disk took only 100 to 200 MB/s throughout, and we do not know why. Others' files count towards the same limit here.
A slow stretch of one second is enough to set a p99. So a fifth on one such disk still misses its floors.

## At a fifth

These six ran in this order, on a quiet virtual machine with 32 cores. The seeds were new. The warm-up was cut to 10 s, and the other moves ended 36 s into the drain. The figures come from the trace, and the answers were not checked. Times are p99, in ms over the floor.

| Build | Seed | Share, % | Stop, up to 256 KiB | Stop, 4 MiB | Other moves | A sync | Most growth, GB | Written, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Both changes** | 73101 | 66 | 243 | 426 | 96 | 14 | 2.6 | 29.0 |
| Neither | 73101 | 63 | 482 | 750 | 512 | 51 | 8.9 | 32.9 |
| **Both changes** | 73102 | 71 | 307 | 646 | 339 | 24 | 2.6 | 28.7 |
| Only fewer zeros | 73102 | 70 | 410 | 550 | 318 | 40 | 9.6 | 28.8 |
| Both, a longer Stop, and segments of 64 MiB | 73101 | 63 | 502 | 630 | 418 | 74 | 1.9 | 28.5 |
| Both, a longer Stop, and 40 ms of queue for the sender's log in place of 80 | 73102 | 67 | 336 | 506 | 229 | 33 | 2.5 | 28.7 |
| Floor | | 70 | 300 | 300 | 150 | | | |

**No run met all the floors, and the slow stretches are not gone.** The first run had none, but it also had the fresh disk. In the third, the disk slowed near the end, and other moves were no better than without the change. The fifth grew least, and yet had the slowest syncs. So growth is not the whole cause.

- The slow moves wait in their commits. In the second run, other moves' Seals took 327 ms at p99, and their Admits 252. Their trips took 24 and 14 ms over the link's delay.
- In seconds with a quick disk, the share seems up to ten points lower with frequent sweeps. The sender's UDP thread was then 89 to 90% busy, against 83%. We do not know why.
- The last two rows show no clear gain, so their changes were left out. The shorter queue is the one to try again.

### On a busy machine

These have 100,000 jobs on 12 cores, with a fifth of the other moves. Another 5 to 6 GB were written during set-up, to bring the disk near its limit. Only the first three were checked, and they kept their promises.

| Build | Seed | Share, % | Stop, up to 256 KiB | Other moves | Note |
| --- | --- | --- | --- | --- | --- |
| Both changes | 74021 | 29 | 858 | **992** | Writes were slow from the drain's first seconds |
| Neither | 74021 | 35 | 325 | 236 | The disk never slowed |
| 0.3.1 | 74021 | 30 | 2,802 | 366 | |
| Both changes | 74031 | 38 | 431 | 276 | |
| Neither | 74031 | 36 | 652 | 464 | |
| Neither | 74032 | 15 | 796 | 836 | It got under five cores |
| Both changes | 74032 | 6 | 1,738 | 1,235 | It got under four cores, and leaders changed |

Other work on the disk and the cores decides these, so they rank nothing.

## Tried and left out

| Change | Result | Why it was left out |
| --- | --- | --- |
| [Wait 300 ms for a worker's Stop](patches/longer-stop.patch), in place of 100 | A run that gives up on its worker starts about 400 ms late, with the sink 175 ms away. The p99 from Admit to start fell from 359 and 364 ms to 158 | That was on starved cores. On the quiet machine that p99 was under 50 ms without it. Every move from a hung worker would wait longer. A wait of one round trip to the sink would be the better rule |
| Force the inlining of Netty's raw memory calls | The UDP thread took 7.6 ns a byte, against 7.2 | No gain |
| `-XX:MaxInlineLevel=8` for zones, in place of 4 | 6.5 ns a byte | The transport alone filled 86 to 87% of the uplink in all three runs. In a real drain that thread is 90% busy at 70%, and we did not find why |

# The drain at d2713013

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 203.1 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 676 |
| The drain waited for, % of its time | destination 85, link 15 |
| Payments' lateness: p50, p99, most, ms | 236; 477; 2,694 |
| Other moves over their floor: p50, p99, ms | 229; 1,212 |
| New leaders meanwhile | z01 |
| Payments checked; violations; problems | 17,101,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 99.7 | 171.4 | 202.8 | 4 routes | 201.0 | 202.8 | 202.8 |
| seal | 99.8 | 171.4 | 202.8 | 4 routes | 201.0 | 202.8 | 202.8 |
| certify | 99.8 | 171.4 | 202.8 | 4 routes | 201.0 | 202.8 | 202.8 |
| cross | 99.8 | 171.5 | 202.9 | 4 routes | 201.1 | 202.9 | 202.9 |
| admit | 100.2 | 171.6 | 202.9 | 4 routes | 201.1 | 202.9 | 202.9 |
| fence | 100.0 | 171.6 | 203.0 | 4 routes | 201.2 | 203.0 | 203.0 |
| start | 99.9 | 171.5 | 203.0 | 12 workers | 201.1 | 203.0 | 203.0 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 51,784 | 0.7 | 90.4 | 161.0 | 201.5 |
| z03 | 92 | 382,304 | 6.9 | 93.9 | 163.8 | 201.3 |
| z04 | 42 | 239,622 | 4.1 | 102.6 | 189.0 | 201.2 |
| z05 | 340 | 326,290 | 5.4 | 116.0 | 168.7 | 203.1 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 5,384 | 486 | 11 | 126 / 850 | turns 40 | tunnel 44 | 14 |
| 17 | 5,716 | 678 | 14 | 103 / 385 | loop-4-1 42 | tunnel 51 | 25 |
| 34 | 4,668 | 578 | 15 | 79 / 399 | loop-4-1 40 | tunnel 47 | 13 |
| 51 | 3,485 | 448 | 16 | 80 / 612 | loop-4-1 34 | tunnel 40 | 11 |
| 68 | 4,657 | 510 | 13 | 99 / 619 | loop-4-1 24 | tunnel 28 | 11 |
| 85 | 6,001 | 763 | 16 | 83 / 543 | loop-4-1 43 | tunnel 52 | 10 |
| 102 | 4,724 | 597 | 15 | 86 / 528 | loop-4-1 38 | tunnel 41 | 7 |
| 119 | 4,719 | 605 | 16 | 85 / 542 | loop-4-1 36 | tunnel 42 | 7 |
| 136 | 6,554 | 845 | 16 | 65 / 258 | loop-4-1 40 | tunnel 55 | 10 |
| 153 | 6,697 | 875 | 16 | 80 / 572 | loop-4-1 44 | tunnel 55 | 14 |
| 170 | 3,002 | 904 | 37 | 83 / 235 | loop-4-1 42 | tunnel 54 | 13 |
| 187 | 3,391 | 823 | 30 | 80 / 194 | loop-4-1 37 | tunnel 51 | 14 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 13 / 122 | 12 / 70 | 1 / 27 | 21 / 295 | 27 / 258 | 36 / 174 | 23 / 263 | 85 / 576 |
| 256 B | 232,882 | 15 / 122 | 12 / 70 | 2 / 27 | 22 / 315 | 29 / 279 | 36 / 173 | 23 / 297 | 89 / 612 |
| 1,024 B | 233,384 | 15 / 125 | 13 / 74 | 2 / 28 | 23 / 302 | 28 / 291 | 37 / 193 | 23 / 314 | 91 / 630 |
| 2,048 B | 232,884 | 14 / 123 | 13 / 71 | 2 / 30 | 24 / 336 | 28 / 279 | 37 / 178 | 23 / 278 | 91 / 623 |
| 16,384 B | 199,900 | 11 / 115 | 10 / 60 | 1 / 22 | 18 / 152 | 26 / 174 | 33 / 152 | 25 / 208 | 77 / 387 |
| 65,536 B | 79,960 | 11 / 109 | 10 / 56 | 1 / 22 | 17 / 145 | 23 / 151 | 35 / 159 | 22 / 185 | 71 / 348 |
| 262,144 B | 19,990 | 11 / 104 | 11 / 69 | 1 / 26 | 17 / 158 | 22 / 157 | 36 / 157 | 23 / 201 | 70 / 357 |
| 1,048,576 B | 500 | 7 / 17 | 9 / 30 | 0 / 7 | 17 / 108 | 22 / 277 | 28 / 72 | 33 / 271 | 65 / 383 |
| 4,194,304 B | 500 | 5 / 16 | 11 / 30 | 1 / 4 | 12 / 168 | 24 / 87 | 36 / 74 | 51 / 143 | 63 / 643 |
| To z02 | 51,784 | 15 / 123 | 13 / 72 | 2 / 25 | 132 / 579 | 110 / 424 | 38 / 155 | 101 / 458 | 294 / 997 |
| To z03 | 382,304 | 13 / 116 | 12 / 72 | 1 / 29 | 19 / 123 | 25 / 114 | 36 / 200 | 21 / 145 | 78 / 309 |
| To z04 | 239,622 | 15 / 122 | 13 / 73 | 2 / 30 | 24 / 133 | 29 / 144 | 40 / 173 | 23 / 209 | 92 / 362 |
| To z05 | 326,290 | 13 / 124 | 11 / 61 | 1 / 20 | 21 / 267 | 26 / 245 | 33 / 173 | 23 / 278 | 80 / 544 |
| The slowest 1% of the timed | 624 | 28 / 192 | 24 / 89 | 6 / 41 | 334 / 827 | 276 / 597 | 55 / 181 | 280 / 1,274 | 677 / 1,721 |

The machines, up to 171.7 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 26 | 5 | 11 | 29 | 28 | 18 | 52 | 0 | 162 | 193 |
| sink's follower | 6 | 10 to 11 | 0 | 3 | 3 to 6 | 80 to 84 | 10 | 47 to 49 | 1 | 48 | 0 |
| sender's leader | 8 | 18 | 3 | 8 | 5 | 67 | 10 | 25 | 3 | 293 | 562 |
| sender's follower | 8 | 8 to 19 | 0 to 2 | 3 to 8 | 6 to 10 | 61 to 82 | 12 to 15 | 23 to 25 | 0 to 2 | 41 to 192 | 223 to 431 |
| receiver's leader | 6 | 18 to 22 | 4 to 5 | 11 to 13 | 7 to 56 | 16 to 53 | 14 to 24 | 14 to 55 | 0 | 79 to 320 | 227 to 867 |
| receiver's follower | 6 | 5 to 18 | 0 to 1 | 3 to 8 | 0 to 26 | 59 to 92 | 4 to 18 | 13 to 55 | 0 to 1 | 93 to 415 | 6 to 10 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: offsite | 37 | 4 | 0 | 59 | 210 |
| sink's leader | replica: udp | 29 | 11 | 0 | 60 | 820 |
| sink's leader | replica: loop | 18 | 10 | 8 | 64 | 950 |
| sink's leader | other: tunnel | 29 | 6 | 0 | 65 | 1,420 |
| sink's leader | replica: turns | 23 | 10 | 0 | 67 | 550 |
| sink's leader | replica: rocksdb:low | 17 | 2 | 1 | 80 | 70 |
| sink's leader | replica: syncer | 3 | 4 | 6 | 87 | 210 |
| sink's leader | replica: decoder | 8 | 4 | 0 | 88 | 130 |
| sink's follower | replica: loop | 21 | 0 | 4 | 75 | 650 |
| sink's follower | replica: rocksdb:low | 20 | 0 | 1 | 79 | 20 |
| sender's leader | other: tunnel | 32 | 2 | 0 | 66 | 2,010 |
| sender's leader | replica: loop | 27 | 3 | 2 | 68 | 910 |
| sender's leader | replica: udp | 17 | 3 | 0 | 80 | 1,090 |
| sender's leader | replica: turns | 17 | 2 | 0 | 81 | 390 |
| sender's leader | replica: tcp-out | 12 | 3 | 0 | 85 | 940 |
| sender's leader | worker: network | 13 | 1 | 0 | 86 | 180 |
| sender's leader | replica: rocksdb:low | 9 | 0 | 0 | 91 | 80 |
| sender's follower | replica: loop | 26 | 4 | 3 | 67 | 530 |
| sender's follower | other: tunnel | 29 | 2 | 0 | 69 | 1,220 |
| sender's follower | replica: turns | 16 | 3 | 0 | 81 | 230 |
| sender's follower | worker: network | 17 | 2 | 0 | 81 | 180 |
| sender's follower | replica: udp | 14 | 4 | 0 | 82 | 450 |
| receiver's leader | replica: loop | 43 | 5 | 4 | 48 | 1,380 |
| receiver's leader | replica: udp | 28 | 18 | 0 | 54 | 360 |
| receiver's leader | other: tunnel | 39 | 3 | 0 | 58 | 2,810 |
| receiver's leader | replica: turns | 17 | 17 | 0 | 66 | 220 |
| receiver's leader | replica: syncer | 5 | 11 | 10 | 74 | 160 |
| receiver's leader | worker: network | 7 | 11 | 0 | 82 | 120 |
| receiver's leader | replica: decoder | 6 | 7 | 0 | 87 | 50 |
| receiver's leader | worker: udp | 4 | 8 | 0 | 88 | 80 |
| receiver's leader | replica: tcp-in | 6 | 2 | 0 | 92 | 420 |
| receiver's leader | worker: GC Thread | 2 | 6 | 0 | 92 | 30 |
| receiver's follower | replica: loop | 24 | 1 | 1 | 74 | 470 |
| receiver's follower | replica: syncer | 10 | 1 | 9 | 80 | 350 |
| receiver's follower | other: tunnel | 17 | 1 | 0 | 82 | 1,040 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 21 | 3.4 | 0.0 | 2.2 | 2.6 | 1.2 | 0.0 | 3.2 | 1.8 | 0.2 | 6.7 | 0.6 | 1.9 | 46 |
| sink's follower (2) | 14.7 | 0.0 | 0.0 | 4.7 | 0.1 | 2.1 | 0.0 | 7.1 | 0.3 | 0.2 | 0.1 | 1.1 | 0.3 to 0.4 | 37 |
| sender's worker (3) | 12.2 | 1.0 | 0.0 | 4.7 | 0.0 | 0.0 | 3.8 | 0.0 | 2.4 | 0.3 | 0.0 | 0.0 | 0.9 to 1.7 | 83 |
| sender's leader (1) | 16.4 | 2.4 | 1.8 | 3.4 | 2.3 | 1.3 | 0.0 | 2.0 | 2.3 | 0.8 | 0.1 | 0.3 | 1.8 | 39 |
| sender's follower (2) | 16.7 | 1.4 | 1.0 | 4.2 | 1.6 | 1.2 | 0.0 | 4.8 | 1.7 | 0.6 | 0.1 | 0.5 | 0.3 to 1.0 | 105 |
| receiver's worker (12) | 36 | 4.6 | 0.0 | 10.1 | 0.0 | 0.0 | 8.3 | 0.0 | 10.9 | 1.1 | 0.6 | 0.0 | 0.3 to 13.8 | 181 |
| receiver's leader (4) | 53 | 10.5 | 2.0 | 16.2 | 4.9 | 4.2 | 0.0 | 8.0 | 5.5 | 1.7 | 0.3 | 1.6 | 2.0 to 3.4 | 100 |
| receiver's follower (8) | 48 | 0.3 | 0.0 | 15.3 | 0.1 | 6.6 | 0.0 | 15.4 | 8.0 | 1.7 | 0.3 | 3.3 | 0.3 to 2.0 | 86 |
| All | 218 | 24 | 4.9 | 61 | 11.7 | 16.7 | 12.1 | 41 | 33 | 6.4 | 8.2 | 7.5 |  |  |

In the 10 s before, these processes used 11.8 cores, which would come to 140 ns of that.

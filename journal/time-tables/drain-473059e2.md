# The drain at 473059e2

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 157.3 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 872 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 229; 464; 1,267 |
| Other moves over their floor: p50, p99, ms | 93; 789 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 12,278,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 64.9 | 121.7 | 156.9 | 4 routes | 156.1 | 156.9 | 156.9 |
| seal | 64.9 | 121.7 | 156.9 | 4 routes | 156.1 | 156.9 | 156.9 |
| certify | 64.9 | 121.7 | 156.9 | 4 routes | 156.1 | 156.9 | 156.9 |
| cross | 65.0 | 121.8 | 157.1 | 4 routes | 156.2 | 157.1 | 157.1 |
| admit | 65.1 | 121.8 | 157.1 | 4 routes | 156.1 | 157.1 | 157.1 |
| fence | 65.1 | 121.9 | 157.1 | 4 routes | 156.3 | 157.1 | 157.1 |
| start | 65.0 | 121.8 | 157.1 | 12 workers | 156.2 | 157.1 | 157.1 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 245,259 | 3.9 | 64.9 | 123.7 | 156.4 |
| z03 | 86 | 249,622 | 4.5 | 64.5 | 120.9 | 156.4 |
| z04 | 34 | 252,784 | 4.4 | 66.0 | 121.1 | 156.3 |
| z05 | 340 | 252,335 | 4.3 | 65.3 | 121.3 | 157.3 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 8,889 | 803 | 11 | 100 / 324 | udp-5-1 44 | tunnel 58 | 9 |
| 14 | 7,523 | 904 | 15 | 87 / 327 | udp-5-1 40 | tunnel 61 | 16 |
| 28 | 7,161 | 893 | 15 | 72 / 223 | udp-5-1 40 | tunnel 56 | 16 |
| 42 | 7,480 | 908 | 15 | 67 / 380 | udp-5-1 39 | tunnel 62 | 10 |
| 56 | 6,899 | 840 | 15 | 100 / 357 | udp-5-1 37 | tunnel 48 | 17 |
| 70 | 6,234 | 768 | 15 | 114 / 619 | loop-4-1 32 | tunnel 40 | 21 |
| 84 | 7,249 | 890 | 15 | 86 / 483 | udp-5-1 38 | tunnel 59 | 12 |
| 98 | 7,588 | 922 | 15 | 68 / 421 | udp-5-1 37 | tunnel 61 | 9 |
| 112 | 6,180 | 900 | 18 | 60 / 557 | udp-5-1 38 | tunnel 57 | 12 |
| 126 | 3,092 | 892 | 35 | 91 / 878 | udp-5-1 37 | tunnel 55 | 7 |
| 140 | 2,929 | 913 | 38 | 94 / 946 | loop-4-1 37 | tunnel 53 | 10 |
| 154 | 866 | 719 | 101 | 77 / 227 | udp-5-1 29 | tunnel 40 | 13 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 14 / 125 | 11 / 69 | 1 / 31 | 23 / 271 | 24 / 238 | 21 / 93 | 21 / 262 | 84 / 562 |
| 256 B | 232,882 | 16 / 125 | 11 / 66 | 1 / 33 | 23 / 274 | 26 / 238 | 21 / 85 | 21 / 275 | 87 / 573 |
| 1,024 B | 233,384 | 16 / 125 | 11 / 71 | 1 / 33 | 25 / 333 | 26 / 264 | 21 / 93 | 22 / 325 | 90 / 637 |
| 2,048 B | 232,884 | 17 / 130 | 12 / 69 | 2 / 28 | 25 / 313 | 27 / 236 | 21 / 102 | 22 / 243 | 93 / 577 |
| 16,384 B | 199,900 | 10 / 115 | 9 / 67 | 1 / 31 | 19 / 163 | 21 / 170 | 20 / 89 | 20 / 179 | 70 / 393 |
| 65,536 B | 79,960 | 10 / 118 | 9 / 61 | 1 / 27 | 19 / 257 | 19 / 250 | 19 / 74 | 19 / 277 | 68 / 563 |
| 262,144 B | 19,990 | 9 / 110 | 9 / 47 | 1 / 22 | 18 / 270 | 19 / 269 | 20 / 84 | 20 / 254 | 66 / 545 |
| 1,048,576 B | 500 | 6 / 41 | 11 / 28 | 0 / 12 | 19 / 142 | 25 / 140 | 18 / 82 | 27 / 191 | 61 / 377 |
| 4,194,304 B | 500 | 9 / 44 | 11 / 45 | 1 / 20 | 16 / 197 | 25 / 291 | 22 / 272 | 53 / 394 | 70 / 568 |
| To z02 | 245,259 | 14 / 124 | 11 / 67 | 1 / 31 | 36 / 412 | 42 / 370 | 21 / 83 | 38 / 391 | 122 / 752 |
| To z03 | 249,622 | 14 / 120 | 10 / 70 | 1 / 26 | 19 / 138 | 19 / 122 | 21 / 85 | 16 / 119 | 69 / 302 |
| To z04 | 252,784 | 14 / 129 | 11 / 65 | 1 / 31 | 24 / 221 | 25 / 195 | 21 / 118 | 21 / 224 | 87 / 467 |
| To z05 | 252,335 | 14 / 117 | 11 / 71 | 1 / 35 | 18 / 74 | 19 / 107 | 21 / 84 | 17 / 132 | 71 / 292 |
| The slowest 1% of the timed | 625 | 28 / 331 | 13 / 312 | 1 / 123 | 338 / 631 | 238 / 572 | 24 / 343 | 323 / 518 | 665 / 1,038 |

The machines, up to 121.9 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 27 | 5 | 12 | 6 | 50 | 16 | 60 | 2 | 133 | 220 |
| sink's follower | 6 | 11 to 16 | 0 | 4 to 5 | 3 to 57 | 27 to 83 | 13 to 31 | 53 to 59 | 1 | 54 to 55 | 0 to 1 |
| sender's leader | 8 | 25 | 5 | 15 | 11 | 44 | 14 | 33 | 2 | 597 | 1,042 |
| sender's follower | 8 | 9 to 10 | 0 | 4 | 2 to 3 | 84 to 85 | 10 to 11 | 33 to 36 | 0 to 2 | 57 | 298 |
| receiver's leader | 6 | 18 to 21 | 4 to 5 | 12 to 14 | 3 to 27 | 35 to 64 | 10 to 18 | 43 to 48 | 0 | 253 to 273 | 673 to 737 |
| receiver's follower | 6 | 12 to 15 | 1 | 6 to 8 | 2 to 15 | 60 to 80 | 8 to 13 | 41 to 48 | 0 | 322 to 350 | 5 to 11 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 29 | 4 | 11 | 56 | 1,890 |
| sink's leader | replica: udp | 32 | 5 | 0 | 63 | 1,350 |
| sink's leader | other: tunnel | 33 | 3 | 0 | 64 | 2,730 |
| sink's leader | replica: offsite | 33 | 1 | 0 | 66 | 190 |
| sink's leader | replica: turns | 21 | 3 | 0 | 76 | 760 |
| sink's leader | replica: rocksdb:low | 18 | 1 | 0 | 81 | 100 |
| sink's leader | replica: G1 Conc | 7 | 1 | 0 | 92 | 60 |
| sink's leader | replica: decoder | 7 | 1 | 0 | 92 | 150 |
| sink's follower | replica: loop | 29 | 0 | 11 | 60 | 1,460 |
| sink's follower | replica: rocksdb:low | 26 | 3 | 2 | 69 | 40 |
| sink's follower | replica: syncer | 5 | 7 | 19 | 69 | 150 |
| sink's follower | replica: decoder | 13 | 5 | 0 | 82 | 50 |
| sink's follower | replica: turns | 14 | 4 | 0 | 82 | 50 |
| sender's leader | other: tunnel | 56 | 5 | 0 | 39 | 3,110 |
| sender's leader | replica: loop | 36 | 9 | 3 | 52 | 1,490 |
| sender's leader | replica: udp | 38 | 9 | 0 | 53 | 2,670 |
| sender's leader | replica: turns | 34 | 6 | 0 | 60 | 840 |
| sender's leader | replica: tcp-out | 27 | 9 | 0 | 64 | 1,770 |
| sender's leader | worker: network | 13 | 3 | 0 | 84 | 230 |
| sender's leader | replica: G1 Conc | 10 | 1 | 0 | 89 | 70 |
| sender's leader | replica: rocksdb:low | 10 | 1 | 0 | 89 | 110 |
| sender's leader | replica: background | 4 | 2 | 4 | 90 | 190 |
| sender's follower | replica: loop | 15 | 0 | 2 | 83 | 470 |
| receiver's leader | replica: loop | 40 | 5 | 3 | 52 | 1,690 |
| receiver's leader | other: tunnel | 35 | 7 | 0 | 58 | 2,070 |
| receiver's leader | replica: udp | 27 | 10 | 0 | 63 | 910 |
| receiver's leader | replica: turns | 18 | 8 | 0 | 74 | 540 |
| receiver's leader | replica: syncer | 10 | 5 | 7 | 78 | 360 |
| receiver's leader | replica: tcp-in | 6 | 7 | 0 | 87 | 450 |
| receiver's leader | worker: network | 8 | 5 | 0 | 87 | 210 |
| receiver's leader | replica: decoder | 9 | 3 | 0 | 88 | 120 |
| receiver's leader | worker: step-settlement | 6 | 2 | 0 | 92 | 60 |
| receiver's follower | replica: loop | 22 | 1 | 2 | 75 | 800 |
| receiver's follower | replica: syncer | 11 | 1 | 5 | 83 | 310 |
| receiver's follower | other: tunnel | 15 | 1 | 0 | 84 | 1,140 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 18.1 | 2.9 | 0.0 | 2.6 | 1.9 | 0.8 | 0.0 | 2.4 | 1.8 | 0.2 | 5.6 | 0.7 | 1.3 | 20 |
| sink's follower (2) | 14.2 | 0.0 | 0.0 | 3.8 | 1.1 | 1.8 | 0.0 | 6.4 | 0.6 | 0.2 | 0.1 | 1.1 | 0.3 to 3.1 | 344 |
| sender's worker (3) | 8.0 | 0.7 | 0.0 | 3.4 | 0.0 | 0.0 | 2.4 | 0.0 | 1.3 | 0.2 | 0.0 | 0.0 | 0.8 to 1.2 | 55 |
| sender's leader (1) | 19.2 | 3.5 | 2.5 | 3.3 | 3.0 | 1.7 | 0.0 | 1.8 | 2.8 | 0.4 | 0.1 | 0.3 | 3.1 | 62 |
| sender's follower (2) | 7.6 | 0.0 | 0.0 | 2.6 | 0.0 | 0.4 | 0.0 | 3.7 | 0.6 | 0.1 | 0.1 | 0.5 | 0.3 to 0.4 | 47 |
| receiver's worker (12) | 28 | 3.8 | 0.0 | 8.7 | 0.0 | 0.0 | 6.4 | 0.0 | 7.5 | 1.0 | 0.6 | 0.0 | 0.8 to 7.7 | 184 |
| receiver's leader (4) | 44 | 8.5 | 2.0 | 13.5 | 3.8 | 3.5 | 0.0 | 6.7 | 4.5 | 1.2 | 0.2 | 1.6 | 1.5 to 3.1 | 85 |
| receiver's follower (8) | 41 | 0.3 | 0.0 | 13.2 | 0.1 | 5.5 | 0.0 | 14.0 | 6.0 | 1.3 | 0.3 | 3.2 | 1.1 to 2.0 | 84 |
| All | 180 | 19.7 | 4.5 | 51 | 10.0 | 13.7 | 8.8 | 35 | 25 | 4.7 | 7.0 | 7.3 |  |  |

In the 10 s before, these processes used 11.0 cores, which would come to 101 ns of that.

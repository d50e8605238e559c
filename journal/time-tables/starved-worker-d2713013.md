# The drain with a starved worker at d2713013

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 246.8 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 556 |
| The drain waited for, % of its time | destination 87, link 10, sender 3 |
| Payments' lateness: p50, p99, most, ms | 246; 4,073; 9,131 |
| Other moves over their floor: p50, p99, ms | 112; 586 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 19,458,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 149.4 | 213.8 | 246.1 | 4 routes | 245.4 | 246.1 | 246.1 |
| seal | 149.4 | 213.8 | 246.1 | 4 routes | 245.4 | 246.1 | 246.1 |
| certify | 149.4 | 213.8 | 246.1 | 4 routes | 245.4 | 246.1 | 246.1 |
| cross | 149.5 | 213.8 | 246.6 | 4 routes | 245.5 | 246.6 | 246.6 |
| admit | 149.6 | 213.9 | 246.3 | 4 routes | 245.5 | 246.3 | 246.3 |
| fence | 149.6 | 214.0 | 246.3 | 4 routes | 245.6 | 246.3 | 246.3 |
| start | 149.6 | 213.9 | 246.6 | 12 workers | 245.5 | 246.6 | 246.6 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 368,286 | 5.6 | 168.1 | 220.5 | 245.6 |
| z03 | 92 | 162,000 | 3.4 | 104.5 | 206.2 | 245.8 |
| z04 | 42 | 98,420 | 2.1 | 135.7 | 207.8 | 245.7 |
| z05 | 340 | 371,294 | 6.0 | 143.5 | 212.2 | 246.7 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 5,057 | 460 | 11 | 119 / 1,485 | loop-4-1 28 | tunnel 35 | 6 |
| 21 | 3,137 | 378 | 15 | 190 / 904 | loop-4-1 26 | tunnel 30 | 22 |
| 42 | 5,108 | 630 | 15 | 83 / 610 | loop-4-1 34 | tunnel 43 | 16 |
| 63 | 4,699 | 598 | 16 | 142 / 642 | loop-4-1 34 | tunnel 39 | 6 |
| 84 | 1,346 | 164 | 15 | 158 / 1,106 | loop-4-1 20 | tunnel 19 | 2 |
| 105 | 800 | 106 | 16 | 192 / 1,229 | loop-4-1 14 | tunnel 12 | 2 |
| 126 | 2,910 | 356 | 15 | 80 / 656 | loop-4-1 27 | tunnel 31 | 4 |
| 147 | 5,006 | 615 | 15 | 80 / 354 | loop-4-1 36 | tunnel 43 | 8 |
| 168 | 6,339 | 771 | 15 | 68 / 305 | loop-4-1 38 | tunnel 50 | 9 |
| 189 | 7,012 | 862 | 15 | 78 / 326 | loop-4-1 41 | tunnel 58 | 13 |
| 210 | 4,218 | 929 | 27 | 84 / 240 | loop-4-1 42 | tunnel 58 | 9 |
| 231 | 2,649 | 887 | 41 | 66 / 264 | loop-4-1 40 | tunnel 58 | 14 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 12 / 149 | 9 / 82 | 1 / 22 | 23 / 156 | 21 / 147 | 25 / 507 | 23 / 612 | 86 / 826 |
| 256 B | 232,882 | 13 / 149 | 9 / 82 | 1 / 25 | 24 / 149 | 21 / 145 | 26 / 487 | 23 / 629 | 87 / 904 |
| 1,024 B | 233,384 | 13 / 148 | 10 / 88 | 1 / 20 | 25 / 191 | 21 / 149 | 26 / 585 | 23 / 892 | 89 / 970 |
| 2,048 B | 232,884 | 13 / 149 | 10 / 88 | 1 / 20 | 25 / 166 | 21 / 143 | 24 / 503 | 22 / 706 | 89 / 996 |
| 16,384 B | 199,900 | 10 / 148 | 8 / 68 | 1 / 26 | 20 / 121 | 20 / 155 | 24 / 542 | 25 / 462 | 85 / 646 |
| 65,536 B | 79,960 | 9 / 147 | 9 / 68 | 1 / 21 | 19 / 113 | 18 / 140 | 20 / 480 | 23 / 388 | 75 / 575 |
| 262,144 B | 19,990 | 9 / 148 | 8 / 68 | 1 / 23 | 19 / 122 | 19 / 160 | 19 / 360 | 24 / 352 | 72 / 551 |
| 1,048,576 B | 500 | 5 / 114 | 7 / 62 | 1 / 9 | 19 / 145 | 24 / 100 | 18 / 166 | 39 / 288 | 68 / 506 |
| 4,194,304 B | 500 | 7 / 143 | 10 / 166 | 1 / 26 | 22 / 330 | 20 / 132 | 17 / 185 | 72 / 682 | 74 / 710 |
| To z02 | 368,286 | 12 / 148 | 10 / 75 | 1 / 18 | 24 / 111 | 19 / 102 | 22 / 379 | 23 / 521 | 85 / 723 |
| To z03 | 162,000 | 13 / 150 | 9 / 96 | 1 / 28 | 28 / 223 | 29 / 163 | 30 / 663 | 30 / 1,068 | 114 / 1,210 |
| To z04 | 98,420 | 11 / 149 | 9 / 48 | 1 / 19 | 32 / 227 | 38 / 215 | 28 / 693 | 45 / 1,046 | 128 / 1,235 |
| To z05 | 371,294 | 11 / 146 | 9 / 84 | 1 / 22 | 20 / 103 | 17 / 100 | 25 / 469 | 19 / 489 | 74 / 739 |
| The slowest 1% of the timed | 625 | 130 / 238 | 9 / 246 | 1 / 111 | 22 / 265 | 18 / 131 | 362 / 748 | 958 / 2,507 | 1,112 / 2,683 |

The machines, up to 214.0 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 29 | 5 | 11 | 23 | 33 | 17 | 50 | 3 | 125 | 197 |
| sink's follower | 6 | 9 to 10 | 0 | 3 | 3 to 5 | 83 to 86 | 8 to 9 | 47 to 49 | 1 | 45 | 0 |
| sender's leader | 8 | 18 | 3 | 9 | 6 | 65 | 9 | 18 | 0 | 358 | 571 |
| sender's follower | 8 | 7 | 0 | 3 | 3 | 87 | 8 | 19 | 2 | 31 | 176 |
| receiver's leader | 6 | 13 to 24 | 3 to 5 | 9 to 13 | 3 to 44 | 31 to 68 | 10 to 20 | 15 to 38 | 0 | 88 to 209 | 247 to 565 |
| receiver's follower | 6 | 7 to 15 | 0 to 1 | 5 to 7 | 1 to 17 | 65 to 86 | 7 to 13 | 14 to 38 | 0 to 1 | 112 to 269 | 5 to 10 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: offsite | 39 | 5 | 1 | 55 | 170 |
| sink's leader | replica: udp | 31 | 11 | 0 | 58 | 820 |
| sink's leader | replica: loop | 21 | 10 | 6 | 63 | 1,050 |
| sink's leader | other: tunnel | 29 | 5 | 0 | 66 | 1,580 |
| sink's leader | replica: turns | 25 | 9 | 0 | 66 | 560 |
| sink's leader | replica: rocksdb:low | 18 | 2 | 1 | 79 | 70 |
| sink's leader | replica: decoder | 8 | 5 | 0 | 87 | 120 |
| sink's leader | replica: syncer | 2 | 4 | 5 | 89 | 140 |
| sink's leader | replica: G1 Conc | 7 | 2 | 0 | 91 | 40 |
| sink's follower | replica: loop | 18 | 0 | 3 | 79 | 500 |
| sink's follower | replica: rocksdb:low | 18 | 0 | 1 | 81 | 20 |
| sender's leader | other: tunnel | 36 | 2 | 0 | 62 | 2,420 |
| sender's leader | replica: loop | 30 | 3 | 2 | 65 | 1,070 |
| sender's leader | replica: udp | 22 | 3 | 0 | 75 | 1,250 |
| sender's leader | replica: tcp-out | 16 | 3 | 0 | 81 | 1,220 |
| sender's leader | replica: turns | 11 | 1 | 0 | 88 | 290 |
| sender's leader | worker: network | 10 | 1 | 0 | 89 | 160 |
| sender's leader | replica: rocksdb:low | 7 | 1 | 0 | 92 | 70 |
| sender's leader | worker: step-settlement | 8 | 0 | 0 | 92 | 30 |
| receiver's leader | replica: loop | 39 | 6 | 5 | 50 | 1,420 |
| receiver's leader | other: tunnel | 39 | 3 | 0 | 58 | 2,130 |
| receiver's leader | replica: udp | 26 | 6 | 0 | 68 | 500 |
| receiver's leader | replica: turns | 23 | 4 | 0 | 73 | 610 |
| receiver's leader | replica: syncer | 6 | 5 | 12 | 77 | 250 |
| receiver's leader | worker: network | 9 | 2 | 0 | 89 | 200 |
| receiver's leader | replica: decoder | 8 | 1 | 0 | 91 | 110 |
| receiver's leader | replica: tcp-in | 5 | 3 | 0 | 92 | 290 |
| receiver's follower | replica: loop | 19 | 1 | 3 | 77 | 910 |
| receiver's follower | other: tunnel | 16 | 1 | 0 | 83 | 780 |
| receiver's follower | replica: syncer | 10 | 1 | 6 | 83 | 250 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 30 | 4.3 | 0.0 | 3.2 | 3.2 | 1.4 | 0.0 | 4.2 | 2.7 | 0.2 | 10.2 | 0.8 | 2.0 | 78 |
| sink's follower (2) | 15.6 | 0.1 | 0.0 | 5.1 | 0.2 | 2.1 | 0.0 | 7.6 | 0.3 | 0.1 | 0.1 | 1.4 | 0.3 to 0.4 | 32 |
| sender's worker (2) | 8.4 | 0.7 | 0.0 | 3.0 | 0.0 | 0.0 | 2.9 | 0.0 | 1.6 | 0.2 | 0.0 | 0.0 | 0.8 to 1.3 | 80 |
| sender's leader (1) | 21 | 3.4 | 2.6 | 4.5 | 3.0 | 1.8 | 0.0 | 2.1 | 2.6 | 0.4 | 0.1 | 0.3 | 1.4 | 100 |
| sender's follower (1) | 4.6 | 0.0 | 0.0 | 1.9 | 0.0 | 0.2 | 0.0 | 2.0 | 0.3 | 0.1 | 0.0 | 0.3 | 0.3 | 38 |
| receiver's worker (12) | 39 | 5.6 | 0.0 | 11.4 | 0.0 | 0.0 | 9.4 | 0.0 | 10.4 | 1.2 | 0.7 | 0.0 | 0.5 to 4.1 | 179 |
| receiver's leader (4) | 62 | 11.5 | 2.6 | 19.9 | 6.6 | 4.5 | 0.0 | 8.9 | 5.8 | 1.5 | 0.4 | 1.7 | 1.3 to 2.0 | 127 |
| receiver's follower (8) | 49 | 0.3 | 0.0 | 17.6 | 0.1 | 6.5 | 0.0 | 15.3 | 7.4 | 1.5 | 0.4 | 3.3 | 0.7 to 1.9 | 85 |
| All | 228 | 26 | 5.2 | 67 | 13.2 | 16.5 | 12.3 | 40 | 31 | 5.3 | 12.0 | 7.6 |  |  |

In the 10 s before, these processes used 10.7 cores, which would come to 155 ns of that.

# The drain at 0902cce4

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 151.8 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 904 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 226; 455; 1,367 |
| Other moves over their floor: p50, p99, ms | 84; 697 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 13,415,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 69.9 | 124.9 | 151.4 | 4 routes | 150.1 | 151.4 | 151.4 |
| seal | 69.9 | 125.0 | 151.4 | 4 routes | 150.1 | 151.4 | 151.4 |
| certify | 69.9 | 125.0 | 151.4 | 4 routes | 150.1 | 151.4 | 151.4 |
| cross | 70.0 | 125.0 | 151.6 | 4 routes | 150.3 | 151.6 | 151.6 |
| admit | 70.1 | 125.0 | 151.6 | 4 routes | 150.2 | 151.6 | 151.6 |
| fence | 70.1 | 125.1 | 151.6 | 4 routes | 150.3 | 151.6 | 151.6 |
| start | 70.1 | 125.0 | 151.7 | 12 workers | 150.3 | 151.6 | 151.7 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 249,701 | 4.6 | 67.6 | 124.5 | 150.3 |
| z03 | 86 | 249,892 | 4.5 | 69.2 | 125.0 | 150.4 |
| z04 | 34 | 244,723 | 3.5 | 74.6 | 126.0 | 150.4 |
| z05 | 340 | 255,684 | 4.5 | 68.7 | 125.2 | 151.8 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 8,829 | 805 | 11 | 78 / 519 | udp-5-1 37 | tunnel 55 | 6 |
| 13 | 7,414 | 915 | 15 | 69 / 557 | udp-5-1 32 | tunnel 55 | 12 |
| 26 | 7,496 | 919 | 15 | 100 / 706 | udp-5-1 32 | tunnel 53 | 9 |
| 39 | 6,285 | 930 | 18 | 84 / 712 | loop-4-1 32 | tunnel 50 | 11 |
| 52 | 6,071 | 912 | 18 | 104 / 644 | loop-4-1 33 | tunnel 52 | 9 |
| 65 | 6,114 | 922 | 18 | 96 / 531 | udp-5-1 34 | tunnel 56 | 10 |
| 78 | 7,331 | 930 | 15 | 64 / 340 | udp-5-1 36 | tunnel 60 | 11 |
| 91 | 7,428 | 914 | 15 | 74 / 506 | udp-5-1 36 | tunnel 60 | 12 |
| 104 | 7,656 | 921 | 15 | 81 / 519 | udp-5-1 36 | tunnel 60 | 15 |
| 117 | 6,342 | 918 | 18 | 59 / 206 | udp-5-1 35 | tunnel 59 | 8 |
| 130 | 3,500 | 925 | 32 | 65 / 333 | udp-5-1 36 | tunnel 61 | 7 |
| 143 | 3,623 | 800 | 27 | 66 / 230 | udp-5-1 32 | tunnel 52 | 14 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 10 / 124 | 7 / 30 | 1 / 11 | 18 / 309 | 22 / 266 | 11 / 45 | 25 / 310 | 76 / 568 |
| 256 B | 232,882 | 11 / 123 | 8 / 30 | 1 / 12 | 19 / 312 | 24 / 304 | 11 / 36 | 27 / 339 | 80 / 596 |
| 1,024 B | 233,384 | 12 / 132 | 8 / 32 | 1 / 12 | 19 / 359 | 24 / 304 | 11 / 43 | 26 / 333 | 82 / 623 |
| 2,048 B | 232,884 | 12 / 119 | 8 / 31 | 1 / 13 | 20 / 327 | 24 / 262 | 12 / 56 | 26 / 316 | 83 / 582 |
| 16,384 B | 199,900 | 7 / 126 | 6 / 26 | 1 / 8 | 16 / 232 | 19 / 231 | 10 / 33 | 24 / 253 | 65 / 465 |
| 65,536 B | 79,960 | 7 / 111 | 6 / 25 | 0 / 8 | 15 / 196 | 17 / 205 | 12 / 61 | 21 / 218 | 59 / 440 |
| 262,144 B | 19,990 | 7 / 127 | 6 / 29 | 0 / 7 | 16 / 203 | 19 / 240 | 9 / 35 | 25 / 276 | 62 / 480 |
| 1,048,576 B | 500 | 4 / 62 | 5 / 19 | 0 / 4 | 12 / 245 | 15 / 165 | 8 / 33 | 27 / 280 | 54 / 463 |
| 4,194,304 B | 500 | 4 / 69 | 7 / 27 | 1 / 13 | 16 / 164 | 23 / 94 | 11 / 64 | 67 / 319 | 61 / 505 |
| To z02 | 249,701 | 9 / 123 | 7 / 31 | 1 / 11 | 17 / 89 | 18 / 88 | 11 / 46 | 25 / 204 | 72 / 285 |
| To z03 | 249,892 | 10 / 130 | 7 / 29 | 1 / 12 | 18 / 182 | 24 / 176 | 11 / 46 | 23 / 241 | 72 / 417 |
| To z04 | 244,723 | 11 / 126 | 7 / 31 | 1 / 12 | 49 / 430 | 55 / 347 | 11 / 43 | 59 / 383 | 155 / 698 |
| To z05 | 255,684 | 10 / 120 | 7 / 29 | 1 / 11 | 13 / 68 | 16 / 75 | 11 / 45 | 19 / 121 | 59 / 224 |
| The slowest 1% of the timed | 625 | 10 / 149 | 8 / 24 | 1 / 12 | 347 / 658 | 239 / 522 | 10 / 30 | 291 / 568 | 647 / 996 |

The machines, up to 125.2 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 24 | 4 | 10 | 2 | 61 | 13 | 63 | 3 | 136 | 232 |
| sink's follower | 6 | 9 to 10 | 0 | 3 to 4 | 2 to 5 | 82 to 86 | 11 | 58 to 59 | 0 to 1 | 54 | 1 |
| sender's leader | 8 | 22 | 5 | 14 | 1 | 59 | 10 | 32 | 1 | 623 | 1,078 |
| sender's follower | 8 | 9 | 0 | 4 | 3 to 12 | 74 to 84 | 13 to 16 | 32 to 34 | 2 | 55 | 312 to 313 |
| receiver's leader | 6 | 22 to 23 | 4 to 5 | 13 to 14 | 1 to 36 | 27 to 60 | 11 to 17 | 38 to 52 | 0 | 218 to 309 | 588 to 837 |
| receiver's follower | 6 | 10 to 21 | 1 | 6 to 9 | 2 to 40 | 30 to 83 | 6 to 25 | 37 to 51 | 0 | 278 to 394 | 6 to 11 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 36 | 2 | 8 | 54 | 2,510 |
| sink's leader | other: tunnel | 29 | 1 | 0 | 70 | 3,540 |
| sink's leader | replica: udp | 24 | 2 | 0 | 74 | 1,620 |
| sink's leader | replica: offsite | 22 | 1 | 0 | 77 | 140 |
| sink's leader | replica: rocksdb:low | 16 | 0 | 0 | 84 | 90 |
| sink's follower | replica: loop | 25 | 0 | 7 | 68 | 1,520 |
| sink's follower | replica: rocksdb:low | 17 | 0 | 1 | 82 | 20 |
| sender's leader | other: tunnel | 56 | 3 | 0 | 41 | 4,610 |
| sender's leader | replica: loop | 32 | 3 | 3 | 62 | 1,990 |
| sender's leader | replica: udp | 34 | 3 | 0 | 63 | 3,580 |
| sender's leader | replica: turns | 28 | 2 | 0 | 70 | 990 |
| sender's leader | replica: tcp-out | 23 | 3 | 0 | 74 | 2,190 |
| sender's leader | worker: network | 11 | 1 | 0 | 88 | 220 |
| sender's leader | replica: rocksdb:low | 10 | 0 | 0 | 90 | 140 |
| sender's leader | replica: G1 Conc | 8 | 0 | 0 | 92 | 110 |
| sender's leader | worker: step-settlement | 8 | 0 | 0 | 92 | 80 |
| sender's follower | replica: loop | 16 | 0 | 3 | 81 | 520 |
| receiver's leader | replica: loop | 43 | 3 | 3 | 51 | 1,460 |
| receiver's leader | other: tunnel | 40 | 4 | 0 | 56 | 3,290 |
| receiver's leader | replica: udp | 25 | 14 | 0 | 61 | 600 |
| receiver's leader | replica: turns | 19 | 12 | 0 | 69 | 370 |
| receiver's leader | replica: syncer | 10 | 8 | 7 | 75 | 260 |
| receiver's leader | worker: network | 8 | 7 | 0 | 85 | 160 |
| receiver's leader | replica: tcp-in | 6 | 8 | 0 | 86 | 300 |
| receiver's leader | replica: decoder | 8 | 5 | 0 | 87 | 100 |
| receiver's leader | worker: udp | 4 | 5 | 0 | 91 | 90 |
| receiver's follower | replica: loop | 22 | 9 | 0 | 69 | 300 |
| receiver's follower | replica: syncer | 14 | 7 | 9 | 70 | 240 |
| receiver's follower | other: tunnel | 17 | 5 | 0 | 78 | 660 |
| receiver's follower | replica: decoder | 13 | 5 | 0 | 82 | 80 |
| receiver's follower | worker: network | 12 | 5 | 0 | 83 | 180 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 15.0 | 2.2 | 0.0 | 3.1 | 0.4 | 0.5 | 0.0 | 2.1 | 1.3 | 0.2 | 5.2 | 0.8 | 1.0 | 21 |
| sink's follower (2) | 9.8 | 0.0 | 0.0 | 4.1 | 0.1 | 1.1 | 0.0 | 4.1 | 0.3 | 0.1 | 0.1 | 1.2 | 0.3 to 0.4 | 33 |
| sender's worker (3) | 7.5 | 0.6 | 0.0 | 3.1 | 0.0 | 0.0 | 2.2 | 0.0 | 1.3 | 0.2 | 0.0 | 0.0 | 0.8 to 1.2 | 68 |
| sender's leader (1) | 16.2 | 3.0 | 2.1 | 2.9 | 2.5 | 1.5 | 0.0 | 1.6 | 2.2 | 0.3 | 0.1 | 0.3 | 1.9 | 45 |
| sender's follower (2) | 7.3 | 0.1 | 0.0 | 2.5 | 0.0 | 0.4 | 0.0 | 3.6 | 0.6 | 0.1 | 0.1 | 0.5 | 0.3 to 0.5 | 46 |
| receiver's worker (12) | 31 | 3.9 | 0.0 | 9.0 | 0.0 | 0.0 | 6.6 | 0.0 | 10.2 | 1.2 | 0.6 | 0.0 | 0.8 to 13.2 | 248 |
| receiver's leader (4) | 47 | 8.6 | 2.2 | 13.3 | 4.9 | 3.6 | 0.0 | 7.3 | 5.2 | 1.3 | 0.2 | 1.6 | 1.7 to 4.7 | 145 |
| receiver's follower (8) | 44 | 0.3 | 0.0 | 13.9 | 0.2 | 6.1 | 0.0 | 15.2 | 6.8 | 1.5 | 0.2 | 3.1 | 1.1 to 4.2 | 134 |
| All | 178 | 18.7 | 4.3 | 52 | 8.1 | 13.2 | 8.7 | 34 | 28 | 4.9 | 6.4 | 7.5 |  |  |

In the 10 s before, these processes used 11.4 cores, which would come to 101 ns of that.

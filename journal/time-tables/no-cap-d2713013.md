# The drain with no cap at d2713013

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 115.5 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | No cap |
| States' Mbit/s | 1,188 |
| The drain waited for, % of its time | destination 98, link 2 |
| Payments' lateness: p50, p99, most, ms | 246; 672; 3,125 |
| Other moves over their floor: p50, p99, ms | 175; 606 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 16,067,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 53.9 | 93.1 | 115.1 | 4 routes | 114.5 | 115.1 | 115.1 |
| seal | 53.9 | 93.1 | 115.1 | 4 routes | 114.5 | 115.1 | 115.1 |
| certify | 53.9 | 93.1 | 115.1 | 4 routes | 114.5 | 115.1 | 115.1 |
| cross | 54.0 | 93.2 | 115.3 | 4 routes | 114.6 | 115.3 | 115.3 |
| admit | 54.0 | 93.2 | 115.3 | 4 routes | 114.6 | 115.3 | 115.3 |
| fence | 54.1 | 93.3 | 115.3 | 4 routes | 114.9 | 115.3 | 115.3 |
| start | 54.1 | 93.3 | 115.6 | 12 workers | 114.8 | 115.3 | 115.6 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 226,606 | 4.0 | 59.8 | 93.3 | 114.9 |
| z03 | 92 | 323,110 | 5.5 | 52.0 | 92.7 | 114.9 |
| z04 | 42 | 298,759 | 5.1 | 50.5 | 94.7 | 114.9 |
| z05 | 340 | 151,525 | 2.6 | 56.3 | 93.3 | 115.5 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 9,382 | 833 | 11 | 148 / 687 | turns 39 | tunnel 55 | 5 |
| 10 | 7,607 | 934 | 15 | 140 / 788 | loop-4-1 40 | tunnel 54 | 15 |
| 20 | 8,161 | 1,029 | 15 | 124 / 799 | loop-4-1 43 | tunnel 58 | 13 |
| 30 | 9,773 | 1,200 | 15 | 115 / 2,174 | loop-4-1 45 | tunnel 63 | 13 |
| 40 | 10,705 | 1,284 | 15 | 89 / 511 | loop-4-1 51 | tunnel 67 | 12 |
| 50 | 10,567 | 1,260 | 15 | 108 / 397 | loop-4-1 47 | tunnel 65 | 13 |
| 60 | 9,505 | 1,175 | 15 | 124 / 506 | loop-4-1 46 | tunnel 62 | 13 |
| 70 | 10,205 | 1,260 | 15 | 111 / 606 | loop-4-1 50 | tunnel 65 | 18 |
| 80 | 10,176 | 1,248 | 15 | 97 / 401 | loop-4-1 50 | tunnel 64 | 20 |
| 90 | 7,270 | 1,366 | 23 | 99 / 713 | loop-4-1 51 | tunnel 66 | 9 |
| 100 | 4,808 | 1,400 | 36 | 97 / 738 | loop-4-1 52 | tunnel 66 | 16 |
| 110 | 3,348 | 1,332 | 49 | 108 / 697 | loop-4-1 46 | tunnel 61 | 11 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 17 / 123 | 10 / 49 | 1 / 18 | 25 / 191 | 31 / 177 | 35 / 547 | 35 / 803 | 112 / 963 |
| 256 B | 232,882 | 18 / 125 | 10 / 49 | 1 / 17 | 26 / 184 | 30 / 140 | 35 / 528 | 33 / 1,068 | 110 / 1,121 |
| 1,024 B | 233,384 | 18 / 121 | 10 / 50 | 1 / 19 | 26 / 203 | 30 / 147 | 36 / 549 | 33 / 774 | 112 / 904 |
| 2,048 B | 232,884 | 16 / 121 | 11 / 52 | 1 / 21 | 27 / 203 | 30 / 183 | 37 / 544 | 32 / 843 | 112 / 1,088 |
| 16,384 B | 199,900 | 17 / 122 | 9 / 48 | 1 / 16 | 22 / 163 | 33 / 223 | 36 / 608 | 40 / 783 | 115 / 942 |
| 65,536 B | 79,960 | 15 / 123 | 9 / 43 | 1 / 14 | 22 / 168 | 31 / 213 | 28 / 493 | 39 / 690 | 108 / 784 |
| 262,144 B | 19,990 | 15 / 122 | 8 / 45 | 1 / 13 | 22 / 135 | 31 / 177 | 31 / 480 | 41 / 653 | 106 / 769 |
| 1,048,576 B | 500 | 16 / 106 | 10 / 33 | 1 / 12 | 18 / 143 | 27 / 108 | 32 / 438 | 42 / 715 | 101 / 1,129 |
| 4,194,304 B | 500 | 7 / 30 | 9 / 33 | 1 / 8 | 21 / 152 | 30 / 123 | 26 / 572 | 60 / 1,499 | 128 / 1,326 |
| To z02 | 226,606 | 17 / 118 | 10 / 50 | 1 / 19 | 27 / 168 | 29 / 141 | 32 / 587 | 33 / 267 | 105 / 430 |
| To z03 | 323,110 | 16 / 125 | 10 / 48 | 1 / 16 | 23 / 153 | 29 / 128 | 37 / 500 | 29 / 255 | 96 / 401 |
| To z04 | 298,759 | 17 / 122 | 10 / 48 | 1 / 17 | 21 / 134 | 27 / 135 | 40 / 556 | 40 / 1,831 | 121 / 1,888 |
| To z05 | 151,525 | 18 / 119 | 11 / 53 | 1 / 20 | 45 / 253 | 52 / 351 | 31 / 523 | 52 / 464 | 151 / 633 |
| The slowest 1% of the timed | 625 | 21 / 136 | 9 / 59 | 2 / 19 | 22 / 222 | 32 / 267 | 234 / 859 | 1,499 / 2,401 | 1,700 / 2,451 |

The machines, up to 93.3 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 29 | 5 | 10 | 28 | 30 | 18 | 71 | 2 | 96 | 222 |
| sink's follower | 6 | 13 | 0 | 4 | 5 to 11 | 71 to 78 | 11 to 13 | 68 to 70 | 2 | 59 | 0 |
| sender's leader | 8 | 32 | 4 | 15 | 2 | 48 | 13 | 40 | 4 | 790 | 1,376 |
| sender's follower | 8 | 12 to 14 | 0 to 1 | 5 to 6 | 3 to 26 | 53 to 81 | 13 to 22 | 41 to 44 | 3 to 4 | 73 to 74 | 393 to 394 |
| receiver's leader | 6 | 16 to 28 | 3 to 5 | 11 to 15 | 4 to 41 | 29 to 54 | 12 to 18 | 33 to 70 | 0 to 1 | 210 to 424 | 564 to 1,148 |
| receiver's follower | 6 | 10 to 22 | 0 to 1 | 5 to 10 | 4 to 59 | 20 to 79 | 7 to 22 | 31 to 75 | 0 to 1 | 269 to 556 | 5 to 11 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: udp | 29 | 12 | 0 | 59 | 750 |
| sink's leader | replica: rocksdb:low | 31 | 5 | 1 | 63 | 110 |
| sink's leader | replica: turns | 26 | 11 | 0 | 63 | 550 |
| sink's leader | other: tunnel | 27 | 7 | 0 | 66 | 1,460 |
| sink's leader | replica: loop | 17 | 12 | 4 | 67 | 930 |
| sink's leader | replica: offsite | 28 | 4 | 0 | 68 | 160 |
| sink's leader | replica: decoder | 10 | 6 | 0 | 84 | 130 |
| sink's leader | replica: syncer | 3 | 6 | 6 | 85 | 200 |
| sink's leader | replica: writer | 7 | 2 | 0 | 91 | 40 |
| sink's follower | replica: rocksdb:low | 26 | 0 | 1 | 73 | 30 |
| sink's follower | replica: loop | 22 | 0 | 3 | 75 | 560 |
| sender's leader | other: tunnel | 62 | 3 | 0 | 35 | 2,630 |
| sender's leader | replica: loop | 46 | 8 | 3 | 43 | 1,660 |
| sender's leader | replica: turns | 41 | 6 | 0 | 53 | 980 |
| sender's leader | replica: tcp-out | 28 | 8 | 0 | 64 | 1,380 |
| sender's leader | replica: udp | 28 | 6 | 0 | 66 | 860 |
| sender's leader | worker: network | 19 | 3 | 0 | 78 | 300 |
| sender's leader | replica: rocksdb:low | 17 | 1 | 1 | 81 | 180 |
| sender's leader | replica: G1 Conc | 11 | 1 | 0 | 88 | 100 |
| sender's leader | replica: background | 6 | 1 | 4 | 89 | 300 |
| sender's leader | replica: cipher | 7 | 2 | 0 | 91 | 80 |
| sender's leader | worker: step-settlement | 7 | 1 | 0 | 92 | 40 |
| sender's follower | replica: loop | 18 | 0 | 3 | 79 | 560 |
| sender's follower | worker: network | 20 | 1 | 0 | 79 | 180 |
| sender's follower | other: tunnel | 18 | 2 | 0 | 80 | 780 |
| sender's follower | replica: rocksdb:low | 18 | 0 | 1 | 81 | 40 |
| sender's follower | replica: background | 7 | 1 | 10 | 82 | 250 |
| receiver's leader | replica: loop | 43 | 8 | 2 | 47 | 1,320 |
| receiver's leader | other: tunnel | 45 | 4 | 0 | 51 | 2,490 |
| receiver's leader | replica: udp | 26 | 9 | 0 | 65 | 630 |
| receiver's leader | replica: turns | 24 | 8 | 0 | 68 | 580 |
| receiver's leader | replica: syncer | 12 | 5 | 7 | 76 | 420 |
| receiver's leader | replica: decoder | 13 | 2 | 0 | 85 | 170 |
| receiver's leader | worker: network | 9 | 4 | 0 | 87 | 210 |
| receiver's leader | replica: tcp-in | 7 | 4 | 0 | 89 | 450 |
| receiver's follower | replica: loop | 32 | 2 | 2 | 64 | 700 |
| receiver's follower | replica: syncer | 17 | 3 | 7 | 73 | 380 |
| receiver's follower | other: tunnel | 21 | 3 | 0 | 76 | 1,040 |
| receiver's follower | replica: decoder | 16 | 3 | 0 | 81 | 110 |
| receiver's follower | worker: network | 10 | 7 | 0 | 83 | 120 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 13.4 | 1.9 | 0.0 | 1.3 | 1.6 | 0.8 | 0.0 | 2.9 | 1.1 | 0.2 | 3.6 | 0.5 | 2.4 | 62 |
| sink's follower (2) | 10.3 | 0.0 | 0.0 | 2.9 | 0.4 | 1.3 | 0.0 | 5.1 | 0.3 | 0.2 | 0.1 | 0.9 | 0.4 to 0.6 | 31 |
| sender's worker (3) | 8.0 | 0.5 | 0.0 | 3.7 | 0.0 | 0.0 | 2.1 | 0.0 | 1.5 | 0.2 | 0.0 | 0.0 | 1.0 to 2.7 | 109 |
| sender's leader (1) | 15.7 | 1.8 | 1.9 | 3.1 | 2.7 | 1.9 | 0.0 | 2.0 | 1.9 | 0.3 | 0.0 | 0.2 | 2.0 | 23 |
| sender's follower (2) | 7.7 | 0.0 | 0.0 | 2.1 | 0.1 | 0.4 | 0.0 | 4.1 | 0.7 | 0.2 | 0.1 | 0.5 | 0.4 to 1.1 | 54 |
| receiver's worker (12) | 26 | 2.7 | 0.0 | 7.5 | 0.0 | 0.0 | 5.4 | 0.0 | 9.0 | 1.0 | 0.5 | 0.0 | 0.8 to 25 | 325 |
| receiver's leader (4) | 37 | 5.5 | 1.6 | 10.0 | 3.8 | 3.5 | 0.0 | 6.6 | 4.8 | 1.3 | 0.2 | 1.5 | 3.0 to 3.8 | 75 |
| receiver's follower (8) | 40 | 0.2 | 0.0 | 11.1 | 0.2 | 5.9 | 0.0 | 13.4 | 7.1 | 1.6 | 0.3 | 2.8 | 1.5 to 7.0 | 180 |
| All | 158 | 12.8 | 3.6 | 42 | 8.8 | 13.9 | 7.5 | 34 | 26 | 4.9 | 4.8 | 6.4 |  |  |

In the 10 s before, these processes used 11.0 cores, which would come to 74 ns of that.

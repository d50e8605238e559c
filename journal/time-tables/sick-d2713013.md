# The sick drain at d2713013

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 187.1 |
| Jobs; their states, GB | 205,434; 2.77 |
| The states alone on the uplink, s | 147.9 |
| States' Mbit/s | 119 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 259; 468; 3,019 |
| Other moves over their floor: p50, p99, ms | 93; 1,464 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 13,816,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 77.5 | 160.3 | 179.9 | 4 routes | 179.6 | 179.9 | 179.9 |
| seal | 77.5 | 160.3 | 180.0 | 4 routes | 179.6 | 180.0 | 180.0 |
| certify | 77.5 | 160.3 | 180.0 | 4 routes | 179.6 | 180.0 | 180.0 |
| cross | 77.7 | 160.4 | 180.1 | 4 routes | 179.9 | 180.1 | 180.1 |
| admit | 77.7 | 160.4 | 180.0 | 4 routes | 179.8 | 180.0 | 180.0 |
| fence | 77.7 | 160.5 | 180.2 | 4 routes | 179.8 | 180.2 | 180.2 |
| start | 77.7 | 160.4 | 180.2 | 12 workers | 179.8 | 180.0 | 180.2 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 64,124 | 0.9 | 82.5 | 160.9 | 180.2 |
| z03 | 92 | 16,933 | 0.3 | 16.5 | 85.9 | 180.2 |
| z04 | 42 | 63,489 | 0.8 | 84.1 | 161.0 | 180.1 |
| z05 | 340 | 60,888 | 0.7 | 81.6 | 165.1 | 180.0 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1,680 | 113 | 8 | 69 / 417 | udp-5-1 25 | tunnel 32 | 3 |
| 16 | 1,236 | 124 | 12 | 62 / 156 | loop-4-1 24 | tunnel 30 | 3 |
| 32 | 1,170 | 120 | 13 | 68 / 195 | loop-4-1 24 | tunnel 29 | 2 |
| 48 | 1,248 | 124 | 12 | 67 / 164 | loop-4-1 24 | tunnel 29 | 5 |
| 64 | 1,263 | 125 | 12 | 64 / 406 | loop-4-1 22 | tunnel 29 | 2 |
| 80 | 1,253 | 124 | 12 | 65 / 147 | udp-5-1 20 | tunnel 27 | 6 |
| 96 | 902 | 125 | 17 | 74 / 551 | udp-5-1 21 | tunnel 27 | 1 |
| 112 | 900 | 125 | 17 | 68 / 427 | udp-5-1 20 | tunnel 26 | 2 |
| 128 | 900 | 125 | 17 | 64 / 936 | udp-5-1 23 | tunnel 27 | 4 |
| 144 | 966 | 124 | 16 | 82 / 235 | udp-5-1 24 | tunnel 26 | 2 |
| 160 | 1,045 | 125 | 15 | 70 / 294 | udp-5-1 22 | tunnel 27 | 4 |
| 176 | 400 | 47 | 14 | 65 / 115 | turns 57 | tunnel 12 | 3 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 205,434 | 9 / 59 | 6 / 28 | 1 / 5 | 31 / 229 | 15 / 92 | 16 / 125 | 16 / 117 | 68 / 366 |
| 256 B | 48,869 | 10 / 59 | 6 / 35 | 1 / 5 | 31 / 237 | 16 / 88 | 17 / 125 | 16 / 73 | 67 / 276 |
| 1,024 B | 48,628 | 10 / 92 | 7 / 37 | 1 / 7 | 36 / 245 | 16 / 91 | 17 / 131 | 17 / 221 | 76 / 479 |
| 2,048 B | 48,640 | 11 / 59 | 7 / 27 | 1 / 5 | 40 / 227 | 16 / 88 | 16 / 131 | 17 / 85 | 80 / 308 |
| 16,384 B | 43,162 | 6 / 48 | 5 / 20 | 0 / 4 | 15 / 153 | 12 / 107 | 14 / 112 | 16 / 124 | 46 / 335 |
| 65,536 B | 12,864 | 6 / 34 | 5 / 16 | 0 / 4 | 16 / 165 | 11 / 147 | 14 / 94 | 15 / 138 | 43 / 379 |
| 262,144 B | 3,181 | 6 / 22 | 5 / 13 | 0 / 2 | 14 / 297 | 11 / 159 | 14 / 128 | 15 / 264 | 34 / 681 |
| 1,048,576 B | 48 | 2 / 9 | 4 / 6 | 0 / 1 | 12 / 24 | 10 / 12 | 12 / 25 | 15 / 30 | -6 / 1,498 |
| 4,194,304 B | 42 | 21 / 21 | 9 / 9 | 1 / 1 | 17 / 17 | 14 / 14 | 22 / 22 | 50 / 50 | -124 / 449 |
| To z02 | 64,124 | 9 / 58 | 6 / 27 | 1 / 5 | 29 / 93 | 14 / 52 | 17 / 92 | 15 / 66 | 65 / 218 |
| To z03 | 16,933 | 10 / 111 | 6 / 38 | 1 / 11 | 29 / 465 | 13 / 496 | 14 / 58 | 14 / 505 | 61 / 932 |
| To z04 | 63,489 | 9 / 58 | 6 / 35 | 1 / 4 | 31 / 229 | 13 / 88 | 16 / 162 | 16 / 75 | 66 / 275 |
| To z05 | 60,888 | 9 / 78 | 6 / 26 | 1 / 5 | 33 / 106 | 17 / 70 | 15 / 107 | 20 / 70 | 73 / 183 |
| The slowest 1% of the timed | 129 | 13 / 259 | 7 / 40 | 1 / 19 | 280 / 680 | 191 / 496 | 21 / 332 | 221 / 668 | 511 / 1,095 |

The machines, up to 160.6 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 22 | 5 | 10 | 8 | 56 | 15 | 35 | 3 | 108 | 170 |
| sink's follower | 6 | 7 to 8 | 0 | 3 | 0 to 8 | 81 to 90 | 8 to 11 | 34 to 35 | 0 to 1 | 38 | 0 to 1 |
| sender's leader | 8 | 10 | 3 | 7 | 3 | 76 | 3 | 7 | 1 | 87 | 156 |
| sender's follower | 8 | 5 | 0 | 2 | 0 | 94 | 2 | 5 | 0 | 11 | 49 |
| receiver's leader | 6 | 11 to 16 | 4 to 6 | 9 to 12 | 8 to 53 | 26 to 68 | 11 to 29 | 10 to 18 | 0 | 54 to 98 | 155 to 278 |
| receiver's follower | 6 | 4 to 9 | 0 to 1 | 3 to 5 | 1 to 20 | 67 to 93 | 3 to 13 | 9 to 18 | 0 | 60 to 116 | 5 to 11 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 27 | 3 | 8 | 62 | 1,940 |
| sink's leader | other: tunnel | 29 | 2 | 0 | 69 | 2,790 |
| sink's leader | replica: udp | 28 | 3 | 0 | 69 | 1,370 |
| sink's leader | replica: offsite | 28 | 1 | 0 | 71 | 130 |
| sink's leader | replica: turns | 17 | 2 | 0 | 81 | 690 |
| sink's leader | replica: rocksdb:low | 12 | 0 | 0 | 88 | 40 |
| sink's follower | replica: loop | 21 | 0 | 4 | 75 | 1,090 |
| sender's leader | other: tunnel | 28 | 1 | 0 | 71 | 3,470 |
| sender's leader | replica: loop | 22 | 1 | 1 | 76 | 520 |
| sender's leader | replica: udp | 23 | 1 | 0 | 76 | 1,880 |
| sender's leader | replica: tcp-out | 10 | 1 | 0 | 89 | 960 |
| sender's leader | worker: step-settlement | 9 | 0 | 0 | 91 | 20 |
| receiver's leader | replica: loop | 40 | 3 | 8 | 49 | 1,660 |
| receiver's leader | replica: udp | 26 | 12 | 0 | 62 | 490 |
| receiver's leader | other: tunnel | 35 | 2 | 0 | 63 | 2,670 |
| receiver's leader | replica: syncer | 3 | 9 | 11 | 77 | 120 |
| receiver's leader | replica: turns | 10 | 11 | 0 | 79 | 150 |
| receiver's leader | worker: network | 5 | 9 | 0 | 86 | 110 |
| receiver's leader | worker: udp | 3 | 7 | 0 | 90 | 60 |
| receiver's leader | replica: decoder | 4 | 5 | 0 | 91 | 40 |
| receiver's follower | replica: loop | 19 | 6 | 5 | 70 | 610 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 109 | 18.5 | 0.0 | 18.7 | 10.7 | 3.2 | 0.0 | 13.7 | 8.7 | 0.9 | 34 | 3.7 | 0.9 | 36 |
| sink's follower (2) | 64 | 0.2 | 0.0 | 28 | 0.4 | 5.8 | 0.0 | 27 | 1.2 | 0.8 | 0.4 | 5.6 | 0.2 to 0.3 | 26 |
| sender's worker (2) | 45 | 4.7 | 0.0 | 7.1 | 0.0 | 0.0 | 20 | 0.0 | 12.5 | 0.9 | 0.2 | 0.0 | 1.1 to 1.5 | 39 |
| sender's leader (1) | 50 | 14.7 | 6.3 | 14.5 | 2.7 | 2.2 | 0.0 | 3.2 | 4.1 | 2.4 | 0.3 | 0.5 | 0.3 | 20 |
| sender's follower (1) | 11.1 | 0.1 | 0.0 | 4.1 | 1.9 | 0.4 | 0.0 | 2.8 | 0.9 | 0.7 | 0.1 | 0.4 | 0.1 | 60 |
| receiver's worker (12) | 114 | 20 | 0.0 | 42 | 0.1 | 0.0 | 27 | 0.0 | 16.1 | 6.0 | 2.8 | 0.0 | 0.2 to 5.8 | 250 |
| receiver's leader (4) | 240 | 67 | 4.6 | 87 | 20 | 14.3 | 0.0 | 19.8 | 15.3 | 9.5 | 1.5 | 3.2 | 1.0 to 2.9 | 106 |
| receiver's follower (8) | 159 | 1.6 | 0.0 | 74 | 0.1 | 21 | 0.0 | 37 | 15.0 | 8.2 | 1.5 | 6.3 | 0.3 to 1.1 | 85 |
| All | 793 | 127 | 10.9 | 276 | 36 | 47 | 48 | 104 | 74 | 30 | 41 | 19.7 |  |  |

In the 10 s before, these processes used 10.2 cores, which would come to 690 ns of that.

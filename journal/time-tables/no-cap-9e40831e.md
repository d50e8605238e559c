# The drain with no cap, at 9e40831e

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 280.2 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | No cap |
| States' Mbit/s | 490 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 230; 459; 974 |
| Other moves over their floor: p50, p99, ms | 44; 172 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 16,154,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 126.7 | 227.4 | 279.8 | 4 routes | 279.3 | 279.8 | 279.8 |
| seal | 126.7 | 227.4 | 279.8 | 4 routes | 279.3 | 279.8 | 279.8 |
| certify | 126.7 | 227.5 | 279.8 | 4 routes | 279.3 | 279.8 | 279.8 |
| cross | 126.8 | 227.5 | 280.0 | 4 routes | 279.4 | 280.0 | 280.0 |
| admit | 126.9 | 227.6 | 280.0 | 4 routes | 279.4 | 280.0 | 280.0 |
| fence | 126.9 | 227.7 | 280.0 | 4 routes | 279.5 | 280.0 | 280.0 |
| start | 126.9 | 227.5 | 280.0 | 12 workers | 279.4 | 279.6 | 280.0 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 259,106 | 4.7 | 126.8 | 228.5 | 279.5 |
| z03 | 86 | 261,030 | 4.3 | 128.7 | 228.9 | 279.5 |
| z04 | 34 | 257,583 | 4.6 | 121.6 | 228.2 | 279.5 |
| z05 | 340 | 222,281 | 3.6 | 131.9 | 226.3 | 280.1 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 4,779 | 439 | 11 | 135 / 288 | udp-5-1 76 | tunnel 62 | 22 |
| 24 | 3,667 | 444 | 15 | 135 / 324 | udp-5-1 77 | tunnel 60 | 26 |
| 48 | 2,986 | 371 | 15 | 137 / 374 | udp-5-1 69 | tunnel 54 | 23 |
| 72 | 4,138 | 511 | 15 | 113 / 245 | udp-5-1 84 | tunnel 71 | 18 |
| 96 | 4,104 | 510 | 15 | 116 / 258 | udp-5-1 87 | tunnel 73 | 17 |
| 120 | 4,019 | 500 | 15 | 114 / 248 | udp-5-1 86 | tunnel 72 | 15 |
| 144 | 4,821 | 600 | 15 | 115 / 237 | udp-5-1 86 | tunnel 76 | 15 |
| 168 | 3,806 | 473 | 15 | 125 / 315 | udp-5-1 78 | tunnel 62 | 20 |
| 192 | 3,333 | 412 | 15 | 135 / 348 | udp-5-1 78 | tunnel 62 | 20 |
| 216 | 2,803 | 508 | 22 | 114 / 250 | udp-5-1 88 | tunnel 73 | 18 |
| 240 | 1,905 | 568 | 36 | 101 / 225 | udp-5-1 89 | tunnel 78 | 16 |
| 264 | 1,941 | 568 | 36 | 129 / 400 | udp-5-1 81 | tunnel 69 | 14 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 13 / 76 | 20 / 95 | 4 / 35 | 56 / 178 | 42 / 120 | 48 / 129 | 15 / 64 | 122 / 301 |
| 256 B | 232,882 | 14 / 83 | 20 / 107 | 4 / 37 | 48 / 169 | 47 / 128 | 50 / 131 | 16 / 69 | 119 / 304 |
| 1,024 B | 233,384 | 14 / 73 | 20 / 95 | 4 / 35 | 58 / 178 | 45 / 121 | 49 / 133 | 16 / 59 | 128 / 302 |
| 2,048 B | 232,884 | 14 / 92 | 20 / 99 | 4 / 35 | 57 / 181 | 43 / 119 | 49 / 128 | 16 / 69 | 126 / 304 |
| 16,384 B | 199,900 | 12 / 64 | 18 / 96 | 4 / 36 | 59 / 178 | 35 / 114 | 43 / 124 | 13 / 63 | 119 / 291 |
| 65,536 B | 79,960 | 10 / 67 | 16 / 81 | 3 / 34 | 57 / 170 | 35 / 103 | 43 / 119 | 12 / 60 | 112 / 284 |
| 262,144 B | 19,990 | 9 / 62 | 16 / 77 | 3 / 31 | 63 / 166 | 35 / 108 | 42 / 139 | 13 / 68 | 116 / 284 |
| 1,048,576 B | 500 | 14 / 67 | 22 / 72 | 5 / 18 | 68 / 212 | 43 / 97 | 46 / 118 | 32 / 95 | 152 / 304 |
| 4,194,304 B | 500 | 44 / 112 | 48 / 95 | 7 / 35 | 145 / 435 | 62 / 135 | 51 / 125 | 80 / 508 | 342 / 845 |
| To z02 | 259,106 | 13 / 75 | 19 / 93 | 4 / 36 | 60 / 179 | 48 / 130 | 48 / 129 | 16 / 81 | 128 / 308 |
| To z03 | 261,030 | 13 / 73 | 19 / 95 | 4 / 33 | 54 / 171 | 41 / 119 | 47 / 128 | 16 / 62 | 121 / 282 |
| To z04 | 257,583 | 13 / 75 | 19 / 95 | 4 / 35 | 56 / 170 | 43 / 118 | 47 / 126 | 14 / 50 | 119 / 295 |
| To z05 | 222,281 | 14 / 83 | 21 / 99 | 4 / 38 | 55 / 185 | 35 / 109 | 49 / 134 | 14 / 63 | 122 / 308 |
| The slowest 1% of the timed | 625 | 47 / 171 | 75 / 148 | 9 / 65 | 165 / 471 | 52 / 165 | 67 / 184 | 16 / 406 | 341 / 868 |

The machines, up to 227.7 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 27 | 6 | 13 | 1 | 54 | 16 | 49 | 1 | 133 | 186 |
| sink's follower | 6 | 12 to 13 | 0 | 4 | 1 to 5 | 79 to 83 | 11 to 12 | 45 | 0 | 48 | 0 to 1 |
| sender's leader | 8 | 29 | 10 | 15 | 10 | 37 | 20 | 80 | 1 | 328 | 1,515 |
| sender's follower | 8 | 15 | 0 | 7 to 8 | 1 | 77 | 14 to 15 | 79 | 0 to 1 | 482 to 483 | 165 to 168 |
| receiver's leader | 6 | 19 to 28 | 7 to 10 | 13 to 17 | 1 to 2 | 44 to 61 | 13 to 19 | 24 to 37 | 0 | 139 to 201 | 355 to 523 |
| receiver's follower | 6 | 10 to 16 | 0 to 1 | 5 to 7 | 0 to 4 | 74 to 83 | 9 to 14 | 22 to 35 | 0 | 164 to 237 | 5 to 11 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause |
| --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 35 | 3 | 10 | 52 |
| sink's leader | other: tunnel | 40 | 2 | 0 | 58 |
| sink's leader | replica: udp | 36 | 4 | 0 | 60 |
| sink's leader | replica: offsite | 32 | 1 | 0 | 67 |
| sink's leader | replica: turns | 23 | 2 | 0 | 75 |
| sink's leader | replica: rocksdb:low | 20 | 1 | 1 | 78 |
| sink's follower | replica: loop | 35 | 0 | 8 | 57 |
| sink's follower | replica: rocksdb:low | 21 | 0 | 1 | 78 |
| sender's leader | replica: udp | 80 | 4 | 0 | 16 |
| sender's leader | other: tunnel | 66 | 3 | 0 | 31 |
| sender's leader | replica: loop | 50 | 7 | 0 | 43 |
| sender's leader | replica: turns | 41 | 5 | 0 | 54 |
| sender's leader | replica: syncer | 12 | 4 | 12 | 72 |
| sender's leader | replica: G1 Conc | 18 | 1 | 0 | 81 |
| sender's leader | replica: rocksdb:low | 13 | 1 | 1 | 85 |
| sender's leader | worker: network | 12 | 3 | 0 | 85 |
| sender's leader | replica: helper | 7 | 2 | 0 | 91 |
| sender's follower | replica: loop | 27 | 1 | 0 | 72 |
| sender's follower | other: tunnel | 23 | 0 | 0 | 77 |
| sender's follower | replica: syncer | 10 | 0 | 9 | 81 |
| receiver's leader | replica: udp | 54 | 7 | 0 | 39 |
| receiver's leader | replica: loop | 46 | 8 | 6 | 40 |
| receiver's leader | other: tunnel | 52 | 4 | 0 | 44 |
| receiver's leader | replica: turns | 33 | 6 | 0 | 61 |
| receiver's leader | replica: syncer | 11 | 3 | 6 | 80 |
| receiver's leader | worker: network | 10 | 3 | 0 | 87 |
| receiver's leader | replica: decoder | 9 | 2 | 0 | 89 |
| receiver's leader | replica: G1 Conc | 8 | 1 | 0 | 91 |
| receiver's follower | replica: loop | 23 | 1 | 3 | 73 |
| receiver's follower | other: tunnel | 15 | 1 | 0 | 84 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 33 | 5.6 | 5.7 | 3.3 | 1.2 | 0.0 | 4.4 | 2.4 | 0.2 | 10.1 | 1.2 | 1.0 | 17 |
| sink's follower (2) | 23 | 0.1 | 9.5 | 0.2 | 2.7 | 0.0 | 9.9 | 0.5 | 0.2 | 0.1 | 1.8 | 0.3 | 25 |
| sender's worker (3) | 14.9 | 1.3 | 5.9 | 0.0 | 0.0 | 5.0 | 0.0 | 2.3 | 0.3 | 0.1 | 0.0 | 0.7 to 1.3 | 69 |
| sender's leader (1) | 45 | 13.4 | 8.3 | 6.7 | 2.0 | 0.0 | 6.2 | 7.9 | 0.4 | 0.1 | 1.3 | 4.5 | 31 |
| sender's follower (2) | 30 | 0.2 | 8.7 | 0.0 | 2.1 | 0.0 | 10.4 | 7.9 | 0.2 | 0.1 | 2.6 | 1.8 to 2.1 | 56 |
| receiver's worker (12) | 48 | 6.2 | 16.5 | 0.0 | 0.0 | 12.4 | 0.0 | 10.7 | 1.4 | 1.1 | 0.0 | 0.6 to 1.9 | 195 |
| receiver's leader (4) | 101 | 28 | 28 | 13.3 | 7.1 | 0.0 | 11.8 | 11.3 | 1.2 | 0.2 | 1.8 | 1.6 to 2.5 | 33 |
| receiver's follower (8) | 70 | 0.4 | 25 | 0.0 | 10.6 | 0.0 | 22 | 9.8 | 1.3 | 0.2 | 3.6 | 0.7 to 1.4 | 79 |
| All | 364 | 56 | 107 | 24 | 26 | 17.4 | 65 | 53 | 5.1 | 12.0 | 12.2 |  |  |

In the 10 s before, these processes used 13.2 cores, which would come to 215 ns of that.

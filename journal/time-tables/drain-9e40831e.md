# The drain at 9e40831e

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 263.1 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 522 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 234; 459; 967 |
| Other moves over their floor: p50, p99, ms | 40; 152 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 17,204,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 116.6 | 213.2 | 262.7 | 4 routes | 262.4 | 262.7 | 262.7 |
| seal | 116.6 | 213.2 | 262.7 | 4 routes | 262.5 | 262.7 | 262.7 |
| certify | 116.6 | 213.2 | 262.7 | 4 routes | 262.5 | 262.7 | 262.7 |
| cross | 116.8 | 213.4 | 262.9 | 4 routes | 262.5 | 262.9 | 262.9 |
| admit | 116.8 | 213.4 | 262.9 | 4 routes | 262.5 | 262.9 | 262.9 |
| fence | 116.8 | 213.4 | 262.9 | 4 routes | 262.6 | 262.9 | 262.9 |
| start | 116.8 | 213.4 | 262.9 | 12 workers | 262.6 | 262.8 | 262.9 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 272,673 | 4.7 | 115.7 | 212.7 | 262.7 |
| z03 | 86 | 241,947 | 4.2 | 118.0 | 214.2 | 262.7 |
| z04 | 34 | 274,494 | 4.8 | 118.0 | 213.9 | 262.7 |
| z05 | 340 | 210,886 | 3.5 | 116.4 | 212.2 | 263.0 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 5,184 | 486 | 11 | 119 / 380 | udp-5-1 85 | tunnel 66 | 20 |
| 22 | 4,195 | 510 | 15 | 109 / 262 | udp-5-1 88 | tunnel 70 | 21 |
| 44 | 4,131 | 511 | 15 | 109 / 248 | udp-5-1 88 | tunnel 70 | 21 |
| 66 | 4,142 | 531 | 16 | 106 / 364 | udp-5-1 89 | tunnel 73 | 17 |
| 88 | 3,826 | 543 | 17 | 99 / 251 | udp-5-1 91 | tunnel 76 | 17 |
| 110 | 4,067 | 580 | 17 | 99 / 252 | udp-5-1 89 | tunnel 75 | 18 |
| 132 | 3,853 | 549 | 17 | 105 / 244 | udp-5-1 88 | tunnel 72 | 16 |
| 154 | 4,139 | 515 | 15 | 121 / 282 | udp-5-1 87 | tunnel 71 | 19 |
| 176 | 4,519 | 562 | 15 | 113 / 233 | udp-5-1 88 | tunnel 73 | 17 |
| 198 | 3,692 | 493 | 16 | 117 / 247 | udp-5-1 87 | tunnel 68 | 19 |
| 220 | 1,693 | 504 | 36 | 111 / 262 | udp-5-1 89 | tunnel 71 | 19 |
| 242 | 2,104 | 472 | 27 | 123 / 251 | udp-5-1 85 | tunnel 68 | 17 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 11 / 72 | 16 / 70 | 3 / 28 | 55 / 170 | 37 / 106 | 42 / 137 | 13 / 61 | 111 / 270 |
| 256 B | 232,882 | 12 / 71 | 17 / 73 | 3 / 25 | 48 / 166 | 41 / 111 | 45 / 137 | 14 / 64 | 107 / 274 |
| 1,024 B | 233,384 | 12 / 74 | 17 / 70 | 4 / 29 | 56 / 172 | 40 / 115 | 44 / 151 | 15 / 61 | 116 / 291 |
| 2,048 B | 232,884 | 12 / 81 | 17 / 74 | 4 / 28 | 55 / 170 | 37 / 108 | 44 / 138 | 14 / 61 | 114 / 269 |
| 16,384 B | 199,900 | 10 / 61 | 15 / 63 | 4 / 28 | 57 / 171 | 30 / 94 | 39 / 122 | 11 / 53 | 107 / 251 |
| 65,536 B | 79,960 | 9 / 60 | 14 / 62 | 3 / 29 | 57 / 167 | 30 / 94 | 38 / 121 | 11 / 64 | 103 / 248 |
| 262,144 B | 19,990 | 7 / 42 | 14 / 60 | 3 / 23 | 59 / 179 | 30 / 97 | 39 / 118 | 12 / 65 | 105 / 250 |
| 1,048,576 B | 500 | 16 / 126 | 17 / 100 | 6 / 25 | 68 / 277 | 48 / 107 | 33 / 101 | 29 / 398 | 130 / 289 |
| 4,194,304 B | 500 | 39 / 84 | 43 / 64 | 9 / 31 | 146 / 337 | 54 / 113 | 44 / 99 | 63 / 127 | 298 / 520 |
| To z02 | 272,673 | 11 / 74 | 16 / 71 | 3 / 28 | 58 / 161 | 34 / 109 | 42 / 151 | 14 / 65 | 114 / 261 |
| To z03 | 241,947 | 11 / 81 | 17 / 67 | 4 / 29 | 55 / 178 | 43 / 105 | 43 / 136 | 15 / 65 | 114 / 274 |
| To z04 | 274,494 | 11 / 66 | 17 / 70 | 3 / 28 | 53 / 181 | 37 / 111 | 42 / 127 | 12 / 53 | 107 / 276 |
| To z05 | 210,886 | 11 / 74 | 17 / 70 | 4 / 26 | 53 / 164 | 33 / 93 | 43 / 132 | 13 / 56 | 107 / 271 |
| The slowest 1% of the timed | 625 | 53 / 161 | 40 / 139 | 11 / 85 | 151 / 285 | 49 / 126 | 63 / 188 | 16 / 765 | 330 / 917 |

The machines, up to 213.5 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 28 | 6 | 13 | 2 | 52 | 16 | 50 | 1 | 139 | 189 |
| sink's follower | 6 | 13 to 14 | 0 | 4 to 5 | 2 to 12 | 72 to 80 | 13 to 15 | 45 to 47 | 1 | 49 to 50 | 0 to 1 |
| sender's leader | 8 | 29 | 11 | 15 | 3 | 41 | 19 | 87 | 2 | 365 | 1,688 |
| sender's follower | 8 | 16 to 17 | 0 | 7 to 8 | 1 to 2 | 75 to 76 | 16 | 88 | 2 | 539 | 184 to 186 |
| receiver's leader | 6 | 18 to 26 | 6 to 9 | 13 to 16 | 0 to 1 | 48 to 63 | 12 to 16 | 26 to 39 | 0 | 150 to 219 | 385 to 566 |
| receiver's follower | 6 | 11 to 18 | 0 to 1 | 6 to 8 | 0 to 4 | 71 to 83 | 9 to 14 | 25 to 38 | 0 to 1 | 178 to 259 | 6 to 12 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause |
| --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 31 | 4 | 12 | 53 |
| sink's leader | other: tunnel | 39 | 2 | 0 | 59 |
| sink's leader | replica: udp | 36 | 5 | 0 | 59 |
| sink's leader | replica: offsite | 36 | 2 | 0 | 62 |
| sink's leader | replica: turns | 25 | 4 | 0 | 71 |
| sink's leader | replica: rocksdb:low | 21 | 1 | 1 | 77 |
| sink's leader | replica: decoder | 7 | 1 | 0 | 92 |
| sink's follower | replica: loop | 36 | 0 | 11 | 53 |
| sink's follower | replica: rocksdb:low | 23 | 0 | 1 | 76 |
| sender's leader | replica: udp | 88 | 3 | 0 | 9 |
| sender's leader | other: tunnel | 71 | 2 | 0 | 27 |
| sender's leader | replica: loop | 55 | 5 | 0 | 40 |
| sender's leader | replica: turns | 44 | 4 | 0 | 52 |
| sender's leader | replica: syncer | 13 | 3 | 9 | 75 |
| sender's leader | replica: G1 Conc | 15 | 1 | 0 | 84 |
| sender's leader | worker: network | 13 | 2 | 0 | 85 |
| sender's leader | replica: rocksdb:low | 12 | 1 | 0 | 87 |
| sender's leader | replica: background | 6 | 1 | 3 | 90 |
| sender's leader | replica: helper | 7 | 2 | 0 | 91 |
| sender's leader | worker: step-settlement | 8 | 1 | 0 | 91 |
| sender's follower | replica: loop | 29 | 1 | 0 | 70 |
| sender's follower | other: tunnel | 25 | 0 | 0 | 75 |
| sender's follower | replica: syncer | 11 | 0 | 9 | 80 |
| receiver's leader | other: tunnel | 51 | 4 | 0 | 45 |
| receiver's leader | replica: loop | 43 | 7 | 5 | 45 |
| receiver's leader | replica: udp | 50 | 5 | 0 | 45 |
| receiver's leader | replica: turns | 30 | 4 | 0 | 66 |
| receiver's leader | replica: syncer | 11 | 2 | 5 | 82 |
| receiver's leader | worker: network | 9 | 2 | 0 | 89 |
| receiver's leader | replica: decoder | 9 | 1 | 0 | 90 |
| receiver's leader | replica: G1 Conc | 8 | 1 | 0 | 91 |
| receiver's follower | replica: loop | 26 | 1 | 4 | 69 |
| receiver's follower | replica: syncer | 12 | 1 | 6 | 81 |
| receiver's follower | other: tunnel | 16 | 1 | 0 | 83 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 32 | 5.5 | 4.8 | 3.7 | 1.4 | 0.0 | 4.6 | 2.2 | 0.2 | 9.7 | 1.1 | 1.0 | 21 |
| sink's follower (2) | 24 | 0.1 | 9.0 | 0.4 | 3.2 | 0.0 | 10.2 | 0.8 | 0.2 | 0.1 | 1.6 | 0.3 to 0.5 | 47 |
| sender's worker (3) | 13.8 | 1.2 | 5.8 | 0.0 | 0.0 | 4.5 | 0.0 | 2.0 | 0.3 | 0.0 | 0.0 | 0.6 to 1.1 | 69 |
| sender's leader (1) | 44 | 13.5 | 8.4 | 6.8 | 2.0 | 0.0 | 5.8 | 6.8 | 0.4 | 0.1 | 1.3 | 4.4 | 30 |
| sender's follower (2) | 29 | 0.1 | 8.5 | 0.0 | 2.1 | 0.0 | 10.3 | 7.6 | 0.2 | 0.1 | 2.6 | 1.9 | 47 |
| receiver's worker (12) | 49 | 5.8 | 16.4 | 0.0 | 0.0 | 12.5 | 0.0 | 11.5 | 1.4 | 1.1 | 0.0 | 0.6 to 2.0 | 254 |
| receiver's leader (4) | 95 | 27 | 27 | 11.9 | 6.6 | 0.0 | 11.4 | 11.1 | 1.1 | 0.2 | 1.8 | 1.6 to 2.4 | 28 |
| receiver's follower (8) | 74 | 0.4 | 26 | 0.1 | 11.2 | 0.0 | 24 | 10.6 | 1.3 | 0.2 | 3.6 | 0.9 to 2.0 | 172 |
| All | 360 | 53 | 106 | 23 | 26 | 17.0 | 66 | 53 | 5.0 | 11.5 | 12.0 |  |  |

In the 10 s before, these processes used 13.3 cores, which would come to 204 ns of that.

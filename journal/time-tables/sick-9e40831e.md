# The sick drain at 9e40831e

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 188.8 |
| Jobs; their states, GB | 196,365; 2.58 |
| The states alone on the uplink, s | 137.7 |
| States' Mbit/s | 109 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 272; 475; 906 |
| Other moves over their floor: p50, p99, ms | 30; 183 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 13,566,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 78.0 | 159.1 | 180.0 | 4 routes | 180.0 | 180.0 | 180.0 |
| seal | 78.0 | 159.2 | 180.0 | 4 routes | 180.0 | 180.0 | 180.0 |
| certify | 78.0 | 159.2 | 180.0 | 4 routes | 180.0 | 180.0 | 180.0 |
| cross | 78.1 | 159.4 | 180.3 | 4 routes | 180.1 | 180.3 | 180.3 |
| admit | 78.2 | 159.4 | 180.3 | 4 routes | 180.1 | 180.3 | 180.3 |
| fence | 78.2 | 159.4 | 180.2 | 4 routes | 180.2 | 180.2 | 180.2 |
| start | 78.2 | 159.4 | 180.3 | 12 workers | 180.1 | 180.3 | 180.3 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 51,457 | 0.7 | 83.9 | 163.3 | 180.2 |
| z03 | 86 | 51,810 | 0.6 | 77.0 | 155.1 | 180.2 |
| z04 | 34 | 55,256 | 0.7 | 79.8 | 158.0 | 180.2 |
| z05 | 340 | 37,842 | 0.5 | 70.5 | 166.6 | 180.5 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1,649 | 108 | 8 | 177 / 445 | udp-5-1 85 | tunnel 66 | 6 |
| 16 | 1,149 | 114 | 12 | 162 / 243 | udp-5-1 86 | tunnel 71 | 4 |
| 32 | 1,163 | 114 | 12 | 150 / 264 | udp-5-1 85 | tunnel 70 | 4 |
| 48 | 1,121 | 115 | 12 | 150 / 232 | udp-5-1 84 | tunnel 71 | 7 |
| 64 | 1,181 | 114 | 12 | 150 / 240 | udp-5-1 79 | tunnel 70 | 6 |
| 80 | 1,135 | 115 | 12 | 148 / 238 | udp-5-1 85 | tunnel 72 | 5 |
| 96 | 986 | 116 | 14 | 147 / 262 | udp-5-1 90 | tunnel 70 | 5 |
| 112 | 817 | 116 | 17 | 165 / 362 | udp-5-1 90 | tunnel 70 | 5 |
| 128 | 949 | 116 | 15 | 167 / 348 | udp-5-1 89 | tunnel 70 | 5 |
| 144 | 917 | 116 | 15 | 156 / 460 | udp-5-1 90 | tunnel 71 | 4 |
| 160 | 951 | 115 | 15 | 151 / 549 | udp-5-1 86 | tunnel 70 | 5 |
| 176 | 319 | 39 | 15 | 182 / 277 | turns 66 | tunnel 26 | 5 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 196,365 | 7 / 36 | 9 / 47 | 1 / 14 | 123 / 297 | 18 / 98 | 34 / 121 | 13 / 44 | 156 / 350 |
| 256 B | 47,581 | 7 / 38 | 10 / 47 | 1 / 23 | 110 / 247 | 19 / 100 | 39 / 142 | 14 / 45 | 148 / 343 |
| 1,024 B | 46,836 | 8 / 37 | 9 / 44 | 1 / 17 | 135 / 341 | 20 / 100 | 39 / 162 | 15 / 44 | 176 / 410 |
| 2,048 B | 45,312 | 7 / 36 | 9 / 48 | 1 / 12 | 128 / 269 | 19 / 100 | 36 / 109 | 14 / 42 | 164 / 362 |
| 16,384 B | 41,612 | 6 / 28 | 8 / 37 | 1 / 10 | 119 / 296 | 14 / 95 | 25 / 91 | 11 / 44 | 147 / 331 |
| 65,536 B | 12,090 | 5 / 23 | 8 / 31 | 1 / 9 | 114 / 325 | 14 / 80 | 25 / 89 | 10 / 46 | 139 / 341 |
| 262,144 B | 2,853 | 6 / 27 | 9 / 34 | 1 / 14 | 134 / 422 | 16 / 87 | 28 / 121 | 11 / 43 | 145 / 393 |
| 1,048,576 B | 42 | 14 / 16 | 30 / 32 | 3 / 4 | 182 / 222 | 35 / 65 | 15 / 50 | 27 / 28 | 183 / 414 |
| 4,194,304 B | 39 | 25 / 39 | 39 / 50 | 4 / 4 | 543 / 595 | 15 / 77 | 23 / 27 | 58 / 67 | 458 / 771 |
| To z02 | 51,457 | 7 / 39 | 9 / 51 | 1 / 12 | 114 / 236 | 18 / 91 | 34 / 118 | 14 / 34 | 148 / 315 |
| To z03 | 51,810 | 7 / 35 | 9 / 43 | 1 / 20 | 128 / 268 | 18 / 95 | 34 / 105 | 14 / 48 | 163 / 331 |
| To z04 | 55,256 | 7 / 33 | 9 / 40 | 1 / 11 | 115 / 260 | 18 / 98 | 34 / 150 | 13 / 28 | 148 / 310 |
| To z05 | 37,842 | 7 / 25 | 9 / 42 | 1 / 14 | 145 / 418 | 17 / 124 | 33 / 132 | 13 / 74 | 178 / 460 |
| The slowest 1% of the timed | 123 | 8 / 35 | 21 / 48 | 2 / 25 | 343 / 595 | 38 / 277 | 52 / 569 | 20 / 257 | 419 / 580 |

The machines, up to 159.5 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 27 | 6 | 13 | 1 | 53 | 17 | 35 | 1 | 120 | 169 |
| sink's follower | 6 | 9 to 11 | 0 | 3 to 4 | 0 to 1 | 86 to 89 | 9 to 10 | 33 to 34 | 0 | 40 | 0 to 1 |
| sender's leader | 8 | 14 | 11 | 12 | 0 | 63 | 5 | 20 | 0 | 83 | 267 |
| sender's follower | 8 | 10 | 1 | 4 | 2 | 84 | 6 | 19 | 0 | 119 | 45 |
| receiver's leader | 6 | 12 to 20 | 6 to 9 | 12 to 17 | 1 to 8 | 54 to 64 | 13 to 18 | 10 to 19 | 0 | 57 to 93 | 150 to 253 |
| receiver's follower | 6 | 5 to 9 | 0 to 1 | 3 to 5 | 0 to 1 | 85 to 92 | 5 to 11 | 9 to 16 | 0 | 62 to 103 | 5 to 11 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 35 | 4 | 13 | 48 |  |
| sink's leader | other: tunnel | 41 | 2 | 0 | 57 |  |
| sink's leader | replica: offsite | 41 | 2 | 0 | 57 |  |
| sink's leader | replica: udp | 38 | 5 | 0 | 57 |  |
| sink's leader | replica: turns | 24 | 3 | 0 | 73 |  |
| sink's leader | replica: rocksdb:low | 15 | 1 | 0 | 84 |  |
| sink's follower | replica: loop | 29 | 0 | 5 | 66 |  |
| sink's follower | replica: rocksdb:low | 15 | 0 | 1 | 84 |  |
| sender's leader | replica: udp | 86 | 2 | 0 | 12 |  |
| sender's leader | other: tunnel | 70 | 1 | 0 | 29 |  |
| sender's leader | replica: loop | 31 | 1 | 0 | 68 |  |
| sender's leader | replica: G1 Conc | 9 | 0 | 0 | 91 |  |
| sender's leader | worker: step-settlement | 9 | 0 | 0 | 91 |  |
| receiver's leader | replica: loop | 41 | 5 | 9 | 45 |  |
| receiver's leader | replica: udp | 48 | 4 | 0 | 48 |  |
| receiver's leader | other: tunnel | 47 | 3 | 0 | 50 |  |
| receiver's leader | replica: turns | 32 | 3 | 0 | 65 |  |
| receiver's leader | replica: syncer | 3 | 1 | 4 | 92 |  |
| receiver's leader | worker: network | 7 | 1 | 0 | 92 |  |
| receiver's follower | replica: loop | 20 | 0 | 4 | 76 |  |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 141 | 27 | 26 | 17.3 | 4.2 | 0.0 | 17.1 | 10.7 | 1.2 | 37 | 3.3 | 0.9 | 17 |
| sink's follower (2) | 84 | 0.3 | 39 | 0.3 | 8.6 | 0.0 | 33 | 1.7 | 0.7 | 0.4 | 5.4 | 0.2 | 11 |
| sender's worker (2) | 58 | 7.1 | 9.4 | 0.0 | 0.0 | 27 | 0.0 | 13.3 | 1.1 | 0.2 | 0.0 | 1.3 to 1.5 | 57 |
| sender's leader (1) | 120 | 60 | 22 | 5.3 | 3.0 | 0.0 | 8.9 | 15.6 | 4.5 | 0.2 | 1.4 | 1.2 | 29 |
| sender's follower (1) | 36 | 0.2 | 9.5 | 2.4 | 1.9 | 0.0 | 10.4 | 10.6 | 1.0 | 0.2 | 1.5 | 0.7 | 26 |
| receiver's worker (12) | 116 | 18.9 | 49 | 0.0 | 0.0 | 28 | 0.0 | 12.6 | 4.8 | 3.2 | 0.0 | 0.1 to 0.5 | 61 |
| receiver's leader (4) | 342 | 116 | 115 | 50 | 18.0 | 0.0 | 20 | 17.1 | 6.3 | 0.7 | 3.5 | 0.7 to 1.5 | 49 |
| receiver's follower (8) | 164 | 1.3 | 86 | 0.0 | 26 | 0.0 | 32 | 12.0 | 6.1 | 0.5 | 6.4 | 0.2 to 0.5 | 20 |
| All | 1,061 | 231 | 356 | 75 | 62 | 54 | 121 | 94 | 26 | 43 | 21 |  |  |

In the 10 s before, these processes used 11.6 cores, which would come to 848 ns of that.

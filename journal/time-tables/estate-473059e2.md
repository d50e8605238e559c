# The estate's drain at 473059e2

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.
Its tables of machines and processes leave out the 38 zones that share machines.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 166.5 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 824 |
| The drain waited for, % of its time | link 99, sender 1 |
| Payments' lateness: p50, p99, most, ms | 266; 440; 1,419 |
| Other moves over their floor: p50, p99, ms | 28; 211 |
| New leaders meanwhile | z01, z02, z25, z02 |
| Payments checked; violations; problems | 31,652,000; 0; 2 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 65.1 | 126.2 | 165.9 | 39 routes | 164.2 | 165.1 | 165.9 |
| seal | 65.1 | 126.2 | 165.9 | 39 routes | 164.2 | 165.1 | 165.9 |
| certify | 65.1 | 126.2 | 165.9 | 39 routes | 164.2 | 165.1 | 165.9 |
| cross | 65.3 | 126.2 | 166.3 | 39 routes | 164.8 | 166.0 | 166.3 |
| admit | 65.2 | 126.4 | 166.0 | 39 routes | 164.4 | 165.2 | 166.0 |
| fence | 65.3 | 126.4 | 166.1 | 39 routes | 164.4 | 165.2 | 166.1 |
| start | 65.3 | 126.3 | 166.3 | 39 workers | 164.9 | 166.0 | 166.3 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 340 | 21,428 | 0.4 | 67.4 | 130.0 | 166.5 |
| z03 | 92 | 23,620 | 0.4 | 65.6 | 126.8 | 165.0 |
| z04 | 256 | 24,268 | 0.4 | 64.9 | 127.8 | 165.5 |
| z05 | 42 | 24,778 | 0.5 | 63.6 | 125.0 | 164.9 |
| z06 | 10 | 25,803 | 0.5 | 64.7 | 126.8 | 164.8 |
| z07 | 340 | 24,253 | 0.4 | 66.5 | 125.9 | 166.4 |
| z08 | 92 | 24,774 | 0.5 | 66.1 | 130.1 | 165.0 |
| z09 | 256 | 24,481 | 0.4 | 65.2 | 127.8 | 165.3 |
| z10 | 42 | 25,210 | 0.5 | 63.6 | 125.1 | 164.9 |
| z11 | 10 | 26,458 | 0.5 | 63.0 | 124.8 | 164.6 |
| z12 | 340 | 25,840 | 0.4 | 69.9 | 125.6 | 165.7 |
| z13 | 92 | 24,931 | 0.5 | 64.4 | 125.8 | 165.0 |
| z14 | 256 | 25,461 | 0.4 | 68.7 | 126.5 | 166.4 |
| z15 | 42 | 25,923 | 0.4 | 62.9 | 126.8 | 164.7 |
| z16 | 10 | 25,496 | 0.5 | 64.3 | 128.6 | 164.7 |
| z17 | 340 | 26,403 | 0.4 | 63.9 | 125.6 | 165.4 |
| z18 | 92 | 25,125 | 0.5 | 65.8 | 128.8 | 164.9 |
| z19 | 256 | 25,501 | 0.4 | 67.0 | 125.0 | 166.2 |
| z20 | 42 | 25,240 | 0.5 | 64.5 | 124.3 | 164.9 |
| z21 | 10 | 26,506 | 0.5 | 66.9 | 125.2 | 164.8 |
| z22 | 340 | 25,790 | 0.4 | 64.9 | 126.9 | 165.4 |
| z23 | 92 | 26,548 | 0.5 | 65.4 | 126.8 | 164.9 |
| z24 | 256 | 25,821 | 0.4 | 63.1 | 125.3 | 165.4 |
| z25 | 42 | 26,103 | 0.4 | 66.9 | 126.3 | 165.0 |
| z26 | 10 | 25,567 | 0.5 | 67.1 | 127.8 | 164.9 |
| z27 | 340 | 25,874 | 0.4 | 66.4 | 129.5 | 164.7 |
| z28 | 92 | 26,351 | 0.4 | 63.3 | 127.2 | 164.8 |
| z29 | 256 | 26,320 | 0.4 | 64.0 | 126.0 | 165.3 |
| z30 | 42 | 25,274 | 0.5 | 68.4 | 126.4 | 164.9 |
| z31 | 10 | 25,125 | 0.5 | 64.6 | 131.4 | 164.9 |
| z32 | 340 | 26,225 | 0.4 | 66.8 | 125.1 | 165.4 |
| z33 | 92 | 25,664 | 0.5 | 62.2 | 123.4 | 165.0 |
| z34 | 256 | 25,885 | 0.4 | 68.1 | 127.8 | 165.6 |
| z35 | 42 | 25,494 | 0.4 | 63.1 | 126.8 | 164.9 |
| z36 | 10 | 25,470 | 0.5 | 64.9 | 125.3 | 164.8 |
| z37 | 340 | 26,470 | 0.4 | 64.7 | 124.1 | 165.4 |
| z38 | 92 | 26,064 | 0.5 | 63.6 | 130.0 | 165.0 |
| z39 | 256 | 25,109 | 0.4 | 65.4 | 129.2 | 165.4 |
| z40 | 42 | 33,347 | 0.5 | 67.6 | 125.4 | 165.0 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 8,813 | 772 | 11 | 85 / 630 | udp-5-1 69 | tunnel 75 | 10 |
| 14 | 7,440 | 887 | 15 | 59 / 193 | udp-5-1 62 | tunnel 78 | 12 |
| 28 | 7,239 | 893 | 15 | 54 / 235 | udp-5-1 61 | tunnel 77 | 11 |
| 42 | 7,331 | 900 | 15 | 65 / 262 | udp-5-1 65 | tunnel 78 | 9 |
| 56 | 7,191 | 880 | 15 | 64 / 266 | udp-5-1 64 | tunnel 77 | 11 |
| 70 | 7,123 | 875 | 15 | 76 / 327 | udp-5-1 65 | tunnel 76 | 11 |
| 84 | 7,019 | 869 | 15 | 86 / 290 | udp-5-1 64 | tunnel 67 | 14 |
| 98 | 6,340 | 768 | 15 | 73 / 579 | udp-5-1 52 | tunnel 62 | 9 |
| 112 | 5,686 | 671 | 14 | 123 / 591 | udp-5-1 52 | tunnel 53 | 17 |
| 126 | 2,495 | 750 | 37 | 103 / 341 | udp-5-1 47 | tunnel 48 | 14 |
| 140 | 2,740 | 817 | 36 | 87 / 316 | udp-5-1 54 | tunnel 58 | 13 |
| 154 | 2,256 | 806 | 44 | 85 / 214 | udp-5-1 53 | tunnel 60 | 13 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 16 / 137 | 10 / 76 | 1 / 32 | 18 / 179 | 14 / 72 | 37 / 217 | 11 / 156 | 75 / 462 |
| 256 B | 232,882 | 18 / 145 | 10 / 82 | 1 / 35 | 20 / 161 | 15 / 74 | 44 / 255 | 11 / 210 | 81 / 469 |
| 1,024 B | 233,384 | 18 / 142 | 11 / 76 | 1 / 35 | 25 / 203 | 16 / 75 | 42 / 255 | 12 / 302 | 99 / 556 |
| 2,048 B | 232,884 | 19 / 146 | 12 / 83 | 2 / 34 | 25 / 219 | 15 / 77 | 40 / 204 | 12 / 218 | 100 / 547 |
| 16,384 B | 199,900 | 10 / 112 | 8 / 59 | 1 / 25 | 11 / 61 | 12 / 55 | 25 / 154 | 11 / 61 | 48 / 219 |
| 65,536 B | 79,960 | 12 / 110 | 9 / 67 | 1 / 25 | 11 / 61 | 12 / 63 | 21 / 121 | 10 / 53 | 50 / 206 |
| 262,144 B | 19,990 | 12 / 114 | 9 / 63 | 1 / 25 | 11 / 58 | 12 / 66 | 20 / 103 | 10 / 69 | 49 / 222 |
| 1,048,576 B | 500 | 7 / 56 | 8 / 40 | 1 / 6 | 12 / 30 | 14 / 45 | 20 / 74 | 13 / 44 | 40 / 141 |
| 4,194,304 B | 500 | 7 / 74 | 11 / 36 | 1 / 10 | 12 / 86 | 20 / 71 | 23 / 76 | 37 / 101 | 42 / 213 |
| To z02 | 21,428 | 16 / 129 | 11 / 90 | 1 / 25 | 27 / 958 | 12 / 55 | 39 / 294 | 11 / 46 | 90 / 1,023 |
| To z03 | 23,620 | 15 / 145 | 10 / 74 | 1 / 37 | 15 / 236 | 16 / 56 | 36 / 285 | 12 / 211 | 66 / 462 |
| To z04 | 24,268 | 15 / 150 | 11 / 76 | 1 / 32 | 59 / 258 | 25 / 85 | 38 / 221 | 20 / 208 | 126 / 407 |
| To z05 | 24,778 | 17 / 150 | 10 / 82 | 1 / 49 | 16 / 229 | 16 / 142 | 36 / 188 | 12 / 180 | 76 / 363 |
| To z06 | 25,803 | 13 / 145 | 9 / 76 | 1 / 40 | 14 / 69 | 13 / 58 | 37 / 255 | 10 / 186 | 56 / 370 |
| To z07 | 24,253 | 16 / 118 | 11 / 72 | 1 / 32 | 31 / 176 | 12 / 69 | 40 / 288 | 9 / 65 | 99 / 547 |
| To z08 | 24,774 | 17 / 132 | 10 / 70 | 1 / 24 | 13 / 233 | 14 / 63 | 35 / 301 | 10 / 224 | 63 / 289 |
| To z09 | 24,481 | 15 / 141 | 9 / 67 | 1 / 28 | 38 / 155 | 18 / 70 | 36 / 166 | 14 / 224 | 109 / 462 |
| To z10 | 25,210 | 17 / 148 | 10 / 66 | 1 / 24 | 16 / 69 | 15 / 61 | 35 / 187 | 12 / 68 | 68 / 330 |
| To z11 | 26,458 | 17 / 140 | 10 / 65 | 1 / 30 | 10 / 87 | 11 / 46 | 36 / 232 | 11 / 388 | 59 / 659 |
| To z12 | 25,840 | 18 / 131 | 11 / 86 | 1 / 30 | 34 / 535 | 12 / 54 | 36 / 403 | 10 / 95 | 96 / 609 |
| To z13 | 24,931 | 14 / 124 | 10 / 62 | 1 / 28 | 15 / 111 | 14 / 77 | 39 / 277 | 11 / 49 | 62 / 244 |
| To z14 | 25,461 | 16 / 128 | 11 / 96 | 1 / 26 | 29 / 183 | 16 / 123 | 37 / 156 | 12 / 72 | 100 / 334 |
| To z15 | 25,923 | 17 / 153 | 10 / 83 | 1 / 24 | 17 / 102 | 14 / 59 | 37 / 174 | 11 / 171 | 68 / 351 |
| To z16 | 25,496 | 16 / 133 | 10 / 77 | 1 / 29 | 13 / 86 | 12 / 51 | 40 / 147 | 10 / 187 | 58 / 272 |
| To z17 | 26,403 | 19 / 134 | 11 / 74 | 1 / 24 | 30 / 499 | 15 / 78 | 36 / 376 | 12 / 383 | 99 / 592 |
| To z18 | 25,125 | 17 / 147 | 10 / 89 | 1 / 27 | 13 / 110 | 14 / 57 | 36 / 189 | 10 / 22 | 60 / 257 |
| To z19 | 25,501 | 16 / 131 | 10 / 82 | 1 / 31 | 35 / 197 | 14 / 76 | 38 / 160 | 12 / 41 | 94 / 274 |
| To z20 | 25,240 | 14 / 127 | 10 / 75 | 1 / 30 | 13 / 60 | 15 / 46 | 35 / 138 | 11 / 43 | 58 / 288 |
| To z21 | 26,506 | 16 / 137 | 11 / 88 | 1 / 35 | 13 / 131 | 12 / 58 | 37 / 373 | 14 / 196 | 64 / 301 |
| To z22 | 25,790 | 18 / 124 | 11 / 73 | 1 / 30 | 24 / 141 | 11 / 60 | 40 / 156 | 9 / 368 | 92 / 559 |
| To z23 | 26,548 | 17 / 125 | 10 / 83 | 1 / 36 | 13 / 120 | 14 / 60 | 38 / 148 | 11 / 112 | 60 / 389 |
| To z24 | 25,821 | 15 / 114 | 10 / 71 | 1 / 35 | 32 / 176 | 15 / 57 | 34 / 294 | 12 / 72 | 97 / 352 |
| To z25 | 26,103 | 15 / 148 | 10 / 71 | 1 / 39 | 17 / 583 | 16 / 243 | 35 / 305 | 15 / 654 | 68 / 1,825 |
| To z26 | 25,567 | 16 / 126 | 10 / 72 | 1 / 25 | 16 / 124 | 15 / 109 | 35 / 168 | 11 / 372 | 73 / 304 |
| To z27 | 25,874 | 18 / 124 | 11 / 79 | 1 / 25 | 26 / 145 | 11 / 55 | 38 / 251 | 10 / 31 | 94 / 255 |
| To z28 | 26,351 | 13 / 150 | 10 / 61 | 1 / 30 | 16 / 140 | 14 / 63 | 37 / 129 | 12 / 47 | 63 / 304 |
| To z29 | 26,320 | 15 / 120 | 11 / 90 | 1 / 30 | 26 / 186 | 15 / 57 | 36 / 220 | 12 / 102 | 88 / 337 |
| To z30 | 25,274 | 16 / 133 | 10 / 74 | 1 / 38 | 15 / 95 | 18 / 66 | 37 / 127 | 14 / 57 | 65 / 335 |
| To z31 | 25,125 | 16 / 141 | 10 / 98 | 1 / 31 | 14 / 147 | 14 / 82 | 34 / 217 | 15 / 141 | 69 / 545 |
| To z32 | 26,225 | 16 / 130 | 10 / 57 | 1 / 38 | 31 / 172 | 12 / 51 | 36 / 176 | 11 / 36 | 97 / 342 |
| To z33 | 25,664 | 16 / 130 | 10 / 58 | 1 / 31 | 14 / 93 | 15 / 57 | 37 / 215 | 12 / 74 | 64 / 301 |
| To z34 | 25,885 | 15 / 141 | 10 / 74 | 1 / 43 | 52 / 203 | 25 / 83 | 38 / 296 | 19 / 95 | 136 / 347 |
| To z35 | 25,494 | 15 / 158 | 10 / 74 | 1 / 44 | 17 / 204 | 16 / 112 | 38 / 277 | 12 / 109 | 68 / 393 |
| To z36 | 25,470 | 17 / 153 | 11 / 49 | 1 / 29 | 15 / 111 | 12 / 61 | 39 / 182 | 10 / 134 | 65 / 302 |
| To z37 | 26,470 | 14 / 141 | 10 / 72 | 1 / 35 | 34 / 185 | 11 / 56 | 40 / 128 | 10 / 64 | 93 / 295 |
| To z38 | 26,064 | 19 / 124 | 11 / 62 | 1 / 31 | 14 / 108 | 12 / 64 | 37 / 215 | 10 / 54 | 67 / 356 |
| To z39 | 25,109 | 17 / 138 | 11 / 80 | 1 / 35 | 34 / 219 | 18 / 75 | 37 / 255 | 13 / 210 | 102 / 432 |
| To z40 | 33,347 | 16 / 121 | 10 / 79 | 1 / 32 | 14 / 97 | 13 / 74 | 37 / 189 | 11 / 55 | 61 / 305 |
| The slowest 1% of the timed | 624 | 121 / 236 | 31 / 120 | 14 / 98 | 26 / 1,738 | 33 / 436 | 60 / 403 | 304 / 966 | 579 / 1,843 |

The machines, up to 126.4 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 8 | 22 | 6 | 12 | 5 | 57 | 18 | 62 | 14 | 111 | 298 |
| sink's follower | 8 | 8 to 9 | 0 | 3 to 4 | 3 to 12 | 76 to 85 | 12 to 15 | 54 to 61 | 0 to 2 | 55 to 56 | 0 to 1 |
| sender's leader | 8 | 27 | 7 | 17 | 3 | 47 | 10 | 32 | 3 | 536 | 956 |
| sender's follower | 8 | 8 to 11 | 0 to 1 | 4 to 5 | 1 to 5 | 79 to 88 | 9 to 10 | 31 to 34 | 4 | 55 to 109 | 288 to 358 |
| receiver's leader | 8 | 4 | 3 | 6 | 9 | 79 | 6 | 5 | 0 | 29 | 104 |
| receiver's follower | 8 | 1 to 3 | 0 | 1 to 2 | 0 to 1 | 95 to 96 | 2 | 4 to 6 | 0 to 1 | 25 to 50 | 0 to 4 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: offsite | 57 | 2 | 1 | 40 | 1,010 |
| sink's leader | replica: loop | 31 | 2 | 14 | 53 | 2,860 |
| sink's leader | replica: udp | 44 | 2 | 0 | 54 | 2,190 |
| sink's leader | other: tunnel | 44 | 1 | 0 | 55 | 3,860 |
| sink's leader | replica: turns | 24 | 2 | 0 | 74 | 1,220 |
| sink's leader | replica: rocksdb:low | 20 | 1 | 0 | 79 | 240 |
| sink's follower | replica: loop | 33 | 0 | 11 | 56 | 1,940 |
| sink's follower | replica: rocksdb:low | 20 | 0 | 1 | 79 | 120 |
| sender's leader | other: tunnel | 67 | 4 | 0 | 29 | 2,870 |
| sender's leader | replica: udp | 56 | 10 | 0 | 34 | 2,140 |
| sender's leader | replica: turns | 47 | 6 | 0 | 47 | 980 |
| sender's leader | replica: loop | 33 | 9 | 3 | 55 | 1,980 |
| sender's leader | replica: tcp-out | 24 | 10 | 0 | 66 | 2,160 |
| sender's leader | worker: network | 11 | 2 | 0 | 87 | 300 |
| sender's leader | replica: G1 Conc | 11 | 1 | 0 | 88 | 90 |
| sender's leader | replica: rocksdb:low | 8 | 1 | 0 | 91 | 110 |
| sender's follower | replica: loop | 19 | 3 | 2 | 76 | 590 |
| sender's follower | other: tunnel | 16 | 1 | 0 | 83 | 1,420 |
| receiver's leader | replica: loop | 17 | 1 | 3 | 79 | 580 |
| receiver's leader | replica: udp | 20 | 1 | 0 | 79 | 700 |
| receiver's leader | other: tunnel | 19 | 0 | 0 | 81 | 1,490 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 20 | 4.1 | 0.0 | 3.1 | 2.2 | 0.8 | 0.0 | 2.4 | 0.4 | 0.1 | 7.2 | 0.9 | 0.0 | 0 |
| sink's follower (2) | 13.0 | 0.2 | 0.0 | 5.3 | 0.2 | 1.8 | 0.0 | 5.1 | 0.3 | 0.1 | 0.1 | 1.3 | 0.5 to 0.6 | 52 |
| sender's worker (3) | 4.9 | 0.3 | 0.0 | 3.1 | 0.0 | 0.0 | 0.7 | 0.0 | 0.6 | 0.3 | 0.0 | 0.0 | 0.2 to 0.4 | 35 |
| sender's leader (1) | 19.2 | 4.2 | 1.8 | 2.8 | 3.5 | 1.2 | 0.0 | 1.6 | 2.5 | 1.2 | 0.4 | 0.3 | 0.2 | 14 |
| sender's follower (2) | 14.7 | 1.8 | 0.9 | 3.5 | 1.5 | 1.0 | 0.0 | 3.4 | 1.8 | 0.8 | 0.1 | 0.5 | 0.3 to 2.4 | 33 |
| receiver's worker (1) | 1.6 | 0.3 | 0.0 | 0.3 | 0.0 | 0.0 | 0.7 | 0.0 | 0.3 | 0.0 | 0.0 | 0.0 | 0.5 | 19 |
| receiver's leader (1) | 4.6 | 1.8 | 0.2 | 1.5 | 0.2 | 0.1 | 0.0 | 0.3 | 0.2 | 0.2 | 0.0 | 0.0 | 0.2 | 23 |
| receiver's follower (2) | 2.0 | 0.1 | 0.0 | 1.0 | 0.0 | 0.1 | 0.0 | 0.5 | 0.2 | 0.1 | 0.0 | 0.1 | 0.1 | 30 |
| All | 80 | 12.7 | 2.9 | 21 | 7.5 | 4.9 | 1.3 | 13.2 | 6.3 | 3.0 | 7.9 | 3.2 |  |  |

In the 10 s before, these processes used 3.3 cores, which would come to 32 ns of that.

# A drain by TCP, and by UDP once TCP is blocked

This is what `time-table` printed for 600,000 jobs through 1 Gbit/s. TCP was blocked 45 s into the drain. [The TCP carrier](../tcp-carrier.md#on-separate-machines) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 172.9 |
| Jobs; their states, GB | 600,000; 10.29 |
| The states alone on the uplink, s | 82.3 |
| States' Mbit/s | 476 |
| The drain waited for, % of its time | destination 100 |
| Payments' lateness: p50, p99, most, ms | 223; 460; 1,192 |
| Other moves over their floor: p50, p99, ms | 91; 635 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 6,803,160; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 58.0 | 129.7 | 172.6 | 4 routes | 172.1 | 172.6 | 172.6 |
| seal | 58.0 | 129.7 | 172.6 | 4 routes | 172.1 | 172.6 | 172.6 |
| certify | 58.0 | 129.7 | 172.6 | 4 routes | 172.1 | 172.6 | 172.6 |
| cross | 58.1 | 129.9 | 172.7 | 4 routes | 172.2 | 172.7 | 172.7 |
| admit | 58.1 | 129.9 | 172.7 | 4 routes | 172.2 | 172.7 | 172.7 |
| fence | 58.3 | 130.0 | 172.7 | 4 routes | 172.3 | 172.7 | 172.7 |
| start | 58.1 | 129.9 | 172.7 | 12 workers | 172.2 | 172.7 | 172.7 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 151,793 | 2.8 | 56.5 | 129.4 | 172.4 |
| z03 | 86 | 139,626 | 2.0 | 61.4 | 131.0 | 172.4 |
| z04 | 34 | 153,680 | 2.7 | 56.2 | 129.2 | 172.3 |
| z05 | 340 | 154,901 | 2.9 | 59.4 | 130.2 | 172.9 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 5,581 | 522 | 11 | 212 / 880 | turns 42 | tunnel 46 | 16 |
| 15 | 5,409 | 674 | 15 | 195 / 724 | G1 Conc#0 44 | tunnel 51 | 25 |
| 30 | 5,649 | 786 | 17 | 147 / 578 | loop-4-1 44 | tunnel 60 | 16 |
| 45 | 3,798 | 489 | 16 | 119 / 661 | udp-5-1 84 | tunnel 54 | 12 |
| 60 | 3,315 | 414 | 15 | 129 / 342 | udp-5-1 80 | tunnel 49 | 14 |
| 75 | 3,238 | 402 | 15 | 146 / 562 | udp-5-1 78 | tunnel 48 | 15 |
| 90 | 3,366 | 412 | 15 | 126 / 598 | udp-5-1 80 | tunnel 49 | 13 |
| 105 | 3,433 | 415 | 15 | 118 / 341 | udp-5-1 80 | tunnel 49 | 12 |
| 120 | 2,948 | 424 | 18 | 111 / 328 | udp-5-1 82 | tunnel 50 | 13 |
| 135 | 1,439 | 433 | 37 | 115 / 427 | udp-5-1 81 | tunnel 50 | 9 |
| 150 | 1,140 | 344 | 37 | 144 / 594 | udp-5-1 72 | tunnel 42 | 10 |
| 165 | 1,295 | 328 | 31 | 150 / 602 | udp-5-1 64 | tunnel 39 | 14 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 600,000 | 39 / 151 | 28 / 117 | 5 / 51 | 29 / 295 | 39 / 233 | 44 / 132 | 24 / 384 | 146 / 675 |
| 256 B | 139,730 | 43 / 151 | 29 / 122 | 5 / 48 | 31 / 342 | 42 / 251 | 46 / 139 | 24 / 378 | 152 / 697 |
| 1,024 B | 140,030 | 46 / 152 | 30 / 113 | 5 / 53 | 34 / 351 | 43 / 240 | 46 / 141 | 25 / 415 | 165 / 705 |
| 2,048 B | 139,730 | 44 / 157 | 31 / 124 | 5 / 50 | 34 / 341 | 42 / 238 | 44 / 130 | 24 / 414 | 160 / 761 |
| 16,384 B | 119,940 | 27 / 136 | 23 / 112 | 4 / 52 | 23 / 138 | 34 / 161 | 42 / 121 | 22 / 223 | 119 / 455 |
| 65,536 B | 47,976 | 26 / 136 | 21 / 110 | 4 / 52 | 21 / 134 | 31 / 140 | 38 / 117 | 21 / 206 | 110 / 412 |
| 262,144 B | 11,994 | 27 / 123 | 21 / 92 | 5 / 51 | 22 / 134 | 31 / 179 | 38 / 113 | 22 / 189 | 110 / 424 |
| 1,048,576 B | 300 | 14 / 61 | 18 / 37 | 5 / 31 | 21 / 92 | 23 / 147 | 50 / 69 | 23 / 165 | 101 / 418 |
| 4,194,304 B | 300 | 26 / 56 | 27 / 66 | 3 / 12 | 19 / 51 | 34 / 66 | 40 / 97 | 62 / 139 | 115 / 398 |
| To z02 | 151,793 | 39 / 152 | 28 / 117 | 5 / 53 | 32 / 148 | 36 / 126 | 44 / 133 | 22 / 415 | 147 / 661 |
| To z03 | 139,626 | 40 / 163 | 28 / 113 | 5 / 46 | 45 / 440 | 56 / 327 | 43 / 142 | 38 / 363 | 182 / 826 |
| To z04 | 153,680 | 39 / 148 | 28 / 114 | 5 / 49 | 24 / 122 | 34 / 116 | 45 / 126 | 18 / 195 | 131 / 428 |
| To z05 | 154,901 | 38 / 143 | 28 / 125 | 5 / 52 | 26 / 116 | 37 / 129 | 43 / 122 | 23 / 409 | 133 / 640 |
| The slowest 1% of the timed | 375 | 116 / 187 | 57 / 143 | 10 / 81 | 134 / 659 | 114 / 431 | 63 / 168 | 412 / 864 | 761 / 1,375 |

The machines, up to 130.1 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 21 | 4 | 10 | 18 | 46 | 16 | 31 | 1 | 134 | 142 |
| sink's follower | 6 | 9 to 10 | 0 | 4 | 8 to 20 | 67 to 77 | 12 to 14 | 27 to 30 | 0 to 1 | 34 | 0 |
| sender's leader | 8 | 31 | 9 | 12 | 19 | 30 | 15 | 17 | 1 | 347 | 621 |
| sender's follower | 8 | 7 to 8 | 0 | 3 | 4 to 6 | 82 to 86 | 7 to 8 | 15 to 17 | 0 to 1 | 31 | 174 to 175 |
| receiver's leader | 6 | 17 to 21 | 5 to 6 | 10 to 11 | 7 to 28 | 36 to 61 | 11 to 16 | 22 to 32 | 0 | 135 to 195 | 362 to 519 |
| receiver's follower | 6 | 9 to 14 | 0 to 1 | 5 to 6 | 1 to 24 | 61 to 83 | 8 to 12 | 21 to 32 | 0 | 164 to 240 | 4 to 9 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 29 | 4 | 12 | 55 | 1,240 |
| sink's leader | other: tunnel | 27 | 3 | 0 | 70 | 1,740 |
| sink's leader | replica: udp | 25 | 5 | 0 | 70 | 900 |
| sink's leader | replica: offsite | 23 | 1 | 0 | 76 | 90 |
| sink's leader | replica: rocksdb:low | 11 | 1 | 0 | 88 | 30 |
| sink's leader | replica: turns | 7 | 3 | 0 | 90 | 210 |
| sink's leader | replica: decoder | 6 | 2 | 0 | 92 | 90 |
| sink's follower | replica: loop | 28 | 0 | 10 | 62 | 840 |
| sender's leader | replica: udp | 66 | 8 | 0 | 26 | 540 |
| sender's leader | other: tunnel | 51 | 4 | 0 | 45 | 1,010 |
| sender's leader | replica: loop | 37 | 10 | 1 | 52 | 520 |
| sender's leader | replica: turns | 37 | 8 | 0 | 55 | 370 |
| sender's leader | replica: G1 Conc | 32 | 3 | 0 | 65 | 100 |
| sender's leader | replica: tcp-out | 11 | 7 | 0 | 82 | 330 |
| sender's leader | worker: network | 12 | 5 | 0 | 83 | 130 |
| sender's leader | replica: syncer | 3 | 4 | 7 | 86 | 200 |
| sender's leader | replica: rocksdb:low | 9 | 1 | 1 | 89 | 50 |
| receiver's leader | replica: loop | 38 | 3 | 4 | 55 | 1,030 |
| receiver's leader | replica: udp | 33 | 9 | 0 | 58 | 510 |
| receiver's leader | other: tunnel | 34 | 4 | 0 | 62 | 1,960 |
| receiver's leader | replica: turns | 20 | 8 | 0 | 72 | 360 |
| receiver's leader | replica: syncer | 7 | 5 | 7 | 81 | 250 |
| receiver's leader | worker: network | 7 | 5 | 0 | 88 | 140 |
| receiver's leader | replica: decoder | 7 | 3 | 0 | 90 | 130 |
| receiver's leader | replica: G1 Conc | 7 | 2 | 0 | 91 | 60 |
| receiver's follower | replica: loop | 20 | 1 | 2 | 77 | 320 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 22 | 4.0 | 0.0 | 4.9 | 0.8 | 1.0 | 0.0 | 2.7 | 1.4 | 0.3 | 7.2 | 0.7 | 1.1 | 37 |
| sink's follower (2) | 17.4 | 0.1 | 0.0 | 7.2 | 0.2 | 2.0 | 0.0 | 6.5 | 1.0 | 0.3 | 0.1 | 1.1 | 0.4 to 0.6 | 33 |
| sender's worker (3) | 10.8 | 1.0 | 0.0 | 4.7 | 0.0 | 0.0 | 3.0 | 0.0 | 1.5 | 0.5 | 0.1 | 0.0 | 0.6 to 1.1 | 52 |
| sender's leader (1) | 45 | 11.6 | 1.5 | 6.1 | 5.9 | 2.9 | 0.0 | 2.9 | 12.6 | 1.0 | 0.2 | 0.2 | 7.7 | 42 |
| sender's follower (2) | 10.9 | 0.1 | 0.0 | 3.6 | 0.0 | 0.5 | 0.0 | 4.2 | 2.1 | 0.3 | 0.1 | 0.4 | 0.5 to 0.8 | 31 |
| receiver's worker (12) | 39 | 6.1 | 0.0 | 12.1 | 0.0 | 0.0 | 8.5 | 0.0 | 9.2 | 1.9 | 0.8 | 0.0 | 0.6 to 2.3 | 124 |
| receiver's leader (4) | 76 | 18.2 | 1.0 | 21 | 7.7 | 4.8 | 0.0 | 8.0 | 12.7 | 2.3 | 0.2 | 1.6 | 2.6 to 4.1 | 73 |
| receiver's follower (8) | 59 | 0.6 | 0.0 | 19.8 | 0.1 | 7.0 | 0.0 | 15.6 | 13.1 | 2.4 | 0.3 | 3.2 | 1.2 to 2.7 | 87 |
| All | 280 | 42 | 2.5 | 79 | 14.7 | 18.3 | 11.5 | 40 | 54 | 9.0 | 9.0 | 7.3 |  |  |

In the 10 s before, these processes used 10.1 cores, which would come to 170 ns of that.


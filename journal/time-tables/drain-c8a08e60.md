# The drain at c8a08e60

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 153.5 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 894 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 234; 559; 1,858 |
| Other moves over their floor: p50, p99, ms | 64; 698 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 12,884,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 64.6 | 119.9 | 153.1 | 4 routes | 152.3 | 153.1 | 153.1 |
| seal | 64.6 | 119.9 | 153.1 | 4 routes | 152.3 | 153.1 | 153.1 |
| certify | 64.6 | 119.9 | 153.1 | 4 routes | 152.3 | 153.1 | 153.1 |
| cross | 64.6 | 119.9 | 153.3 | 4 routes | 152.3 | 153.3 | 153.3 |
| admit | 64.7 | 120.0 | 153.3 | 4 routes | 152.3 | 153.3 | 153.3 |
| fence | 64.8 | 120.1 | 153.3 | 4 routes | 152.5 | 153.3 | 153.3 |
| start | 64.7 | 120.0 | 153.3 | 12 workers | 152.3 | 153.3 | 153.3 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 250,360 | 4.6 | 63.0 | 118.4 | 152.5 |
| z03 | 86 | 241,212 | 3.6 | 68.8 | 122.0 | 152.8 |
| z04 | 34 | 256,053 | 4.6 | 63.3 | 119.1 | 152.5 |
| z05 | 340 | 252,375 | 4.4 | 64.0 | 120.3 | 153.5 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 8,755 | 772 | 11 | 97 / 815 | turns 42 | tunnel 47 | 12 |
| 13 | 7,431 | 872 | 14 | 70 / 908 | udp-5-1 35 | tunnel 53 | 15 |
| 26 | 7,341 | 915 | 15 | 56 / 668 | udp-5-1 34 | tunnel 53 | 10 |
| 39 | 7,488 | 919 | 15 | 66 / 665 | udp-5-1 38 | tunnel 55 | 13 |
| 52 | 7,556 | 929 | 15 | 60 / 211 | udp-5-1 36 | tunnel 60 | 9 |
| 65 | 7,388 | 914 | 15 | 54 / 348 | udp-5-1 34 | tunnel 57 | 10 |
| 78 | 7,405 | 920 | 15 | 47 / 208 | udp-5-1 34 | tunnel 58 | 10 |
| 91 | 7,257 | 889 | 15 | 64 / 179 | udp-5-1 37 | tunnel 54 | 17 |
| 104 | 7,361 | 897 | 15 | 66 / 251 | udp-5-1 39 | tunnel 56 | 13 |
| 117 | 3,648 | 908 | 30 | 74 / 175 | udp-5-1 37 | tunnel 57 | 8 |
| 130 | 3,015 | 915 | 37 | 61 / 194 | loop-4-1 36 | tunnel 58 | 5 |
| 143 | 2,818 | 873 | 38 | 64 / 218 | udp-5-1 33 | tunnel 51 | 8 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 11 / 91 | 8 / 47 | 1 / 17 | 18 / 325 | 17 / 256 | 16 / 317 | 16 / 264 | 63 / 622 |
| 256 B | 232,882 | 13 / 102 | 8 / 49 | 1 / 19 | 18 / 364 | 19 / 274 | 15 / 58 | 16 / 311 | 67 / 660 |
| 1,024 B | 233,384 | 13 / 92 | 8 / 49 | 1 / 20 | 19 / 407 | 19 / 279 | 16 / 251 | 17 / 273 | 70 / 670 |
| 2,048 B | 232,884 | 13 / 94 | 9 / 48 | 1 / 17 | 20 / 342 | 19 / 275 | 17 / 463 | 17 / 311 | 70 / 678 |
| 16,384 B | 199,900 | 7 / 79 | 7 / 40 | 1 / 14 | 14 / 166 | 14 / 173 | 14 / 61 | 15 / 184 | 51 / 389 |
| 65,536 B | 79,960 | 7 / 79 | 7 / 40 | 1 / 13 | 15 / 132 | 14 / 129 | 17 / 475 | 15 / 143 | 50 / 316 |
| 262,144 B | 19,990 | 8 / 84 | 7 / 50 | 1 / 14 | 14 / 136 | 14 / 148 | 17 / 470 | 16 / 152 | 50 / 299 |
| 1,048,576 B | 500 | 4 / 80 | 6 / 37 | 0 / 10 | 17 / 94 | 17 / 130 | 14 / 51 | 20 / 187 | 41 / 321 |
| 4,194,304 B | 500 | 6 / 18 | 8 / 27 | 1 / 19 | 13 / 202 | 20 / 75 | 14 / 377 | 47 / 194 | 45 / 424 |
| To z02 | 250,360 | 11 / 95 | 8 / 49 | 1 / 19 | 15 / 82 | 14 / 87 | 16 / 337 | 13 / 86 | 55 / 202 |
| To z03 | 241,212 | 11 / 83 | 8 / 46 | 1 / 17 | 35 / 537 | 39 / 431 | 16 / 315 | 37 / 423 | 107 / 848 |
| To z04 | 256,053 | 12 / 87 | 8 / 45 | 1 / 16 | 13 / 48 | 15 / 60 | 16 / 321 | 14 / 57 | 54 / 171 |
| To z05 | 252,375 | 11 / 96 | 8 / 48 | 1 / 17 | 19 / 102 | 17 / 90 | 16 / 285 | 16 / 85 | 64 / 223 |
| The slowest 1% of the timed | 625 | 16 / 136 | 10 / 77 | 2 / 37 | 417 / 804 | 274 / 635 | 18 / 61 | 264 / 610 | 730 / 1,020 |

The machines, up to 120.1 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 26 | 5 | 11 | 5 | 53 | 15 | 65 | 0 | 141 | 228 |
| sink's follower | 6 | 10 | 0 | 3 | 1 to 2 | 86 to 87 | 9 to 10 | 59 | 1 | 56 | 1 |
| sender's leader | 8 | 25 | 5 | 14 | 6 | 52 | 12 | 37 | 0 | 612 | 1,065 |
| sender's follower | 8 | 8 to 9 | 0 | 3 | 0 to 5 | 83 to 89 | 8 to 11 | 34 to 35 | 0 | 56 to 57 | 305 to 307 |
| receiver's leader | 6 | 19 to 22 | 4 to 5 | 13 to 15 | 1 to 29 | 32 to 64 | 12 to 16 | 38 to 54 | 0 | 222 to 303 | 603 to 821 |
| receiver's follower | 6 | 9 to 14 | 1 | 5 to 7 | 1 to 6 | 75 to 85 | 7 to 11 | 38 to 51 | 0 | 281 to 387 | 5 to 12 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 33 | 3 | 9 | 55 | 2,230 |
| sink's leader | other: tunnel | 32 | 2 | 0 | 66 | 3,070 |
| sink's leader | replica: offsite | 33 | 1 | 0 | 66 | 280 |
| sink's leader | replica: udp | 29 | 4 | 0 | 67 | 1,470 |
| sink's leader | replica: turns | 16 | 2 | 0 | 82 | 660 |
| sink's leader | replica: rocksdb:low | 16 | 1 | 0 | 83 | 80 |
| sink's leader | replica: G1 Conc | 7 | 1 | 0 | 92 | 50 |
| sink's follower | replica: loop | 24 | 0 | 5 | 71 | 1,210 |
| sink's follower | replica: rocksdb:low | 18 | 0 | 1 | 81 | 30 |
| sender's leader | other: tunnel | 55 | 4 | 0 | 41 | 3,880 |
| sender's leader | replica: loop | 34 | 6 | 3 | 57 | 1,710 |
| sender's leader | replica: udp | 36 | 6 | 0 | 58 | 3,140 |
| sender's leader | replica: turns | 34 | 4 | 0 | 62 | 900 |
| sender's leader | replica: tcp-out | 25 | 6 | 0 | 69 | 1,970 |
| sender's leader | replica: rocksdb:low | 12 | 1 | 1 | 86 | 140 |
| sender's leader | worker: network | 12 | 2 | 0 | 86 | 220 |
| sender's leader | replica: G1 Conc | 9 | 1 | 0 | 90 | 70 |
| sender's leader | replica: background | 4 | 1 | 3 | 92 | 200 |
| receiver's leader | replica: loop | 41 | 5 | 5 | 49 | 2,070 |
| receiver's leader | other: tunnel | 41 | 3 | 0 | 56 | 3,690 |
| receiver's leader | replica: udp | 28 | 12 | 0 | 60 | 710 |
| receiver's leader | replica: turns | 23 | 10 | 0 | 67 | 500 |
| receiver's leader | replica: syncer | 7 | 6 | 7 | 80 | 290 |
| receiver's leader | worker: network | 8 | 6 | 0 | 86 | 180 |
| receiver's leader | replica: decoder | 9 | 4 | 0 | 87 | 110 |
| receiver's leader | replica: tcp-in | 6 | 5 | 0 | 89 | 290 |
| receiver's leader | worker: udp | 4 | 4 | 0 | 92 | 100 |
| receiver's follower | replica: loop | 25 | 1 | 2 | 72 | 830 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 16.4 | 2.6 | 0.0 | 2.7 | 1.5 | 0.7 | 0.0 | 2.1 | 1.5 | 0.2 | 5.1 | 0.7 | 1.4 | 81 |
| sink's follower (2) | 9.9 | 0.0 | 0.0 | 3.9 | 0.0 | 1.2 | 0.0 | 4.3 | 0.3 | 0.1 | 0.1 | 1.2 | 0.3 | 17 |
| sender's worker (3) | 7.2 | 0.6 | 0.0 | 3.0 | 0.0 | 0.0 | 2.2 | 0.0 | 1.3 | 0.2 | 0.0 | 0.0 | 0.6 to 1.1 | 65 |
| sender's leader (1) | 18.0 | 3.2 | 2.3 | 3.1 | 2.9 | 1.6 | 0.0 | 1.7 | 2.6 | 0.4 | 0.1 | 0.3 | 2.5 | 33 |
| sender's follower (2) | 6.5 | 0.0 | 0.0 | 2.2 | 0.0 | 0.4 | 0.0 | 3.2 | 0.5 | 0.1 | 0.0 | 0.5 | 0.2 to 0.3 | 51 |
| receiver's worker (12) | 27 | 3.7 | 0.0 | 8.7 | 0.0 | 0.0 | 6.1 | 0.0 | 7.2 | 1.0 | 0.6 | 0.0 | 0.9 to 5.2 | 138 |
| receiver's leader (4) | 46 | 8.6 | 2.1 | 14.2 | 5.0 | 3.4 | 0.0 | 6.0 | 4.8 | 1.2 | 0.2 | 1.6 | 1.4 to 3.3 | 107 |
| receiver's follower (8) | 39 | 0.3 | 0.0 | 14.2 | 0.0 | 5.5 | 0.0 | 11.4 | 6.3 | 1.2 | 0.2 | 3.2 | 0.9 to 1.5 | 74 |
| All | 170 | 19.1 | 4.5 | 52 | 9.6 | 12.9 | 8.3 | 29 | 24 | 4.4 | 6.2 | 7.5 |  |  |

In the 10 s before, these processes used 10.4 cores, which would come to 93 ns of that.

# The drain at 39fb7f83

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 213.1 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 644 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 229; 452; 1,187 |
| Other moves over their floor: p50, p99, ms | 41; 141 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 15,572,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 98.9 | 175.9 | 212.7 | 4 routes | 212.1 | 212.7 | 212.7 |
| seal | 98.9 | 176.0 | 212.7 | 4 routes | 212.1 | 212.7 | 212.7 |
| certify | 98.9 | 176.0 | 212.7 | 4 routes | 212.1 | 212.7 | 212.7 |
| cross | 99.3 | 176.0 | 212.9 | 4 routes | 212.2 | 212.9 | 212.9 |
| admit | 99.0 | 176.1 | 212.9 | 4 routes | 212.2 | 212.9 | 212.9 |
| fence | 99.1 | 176.2 | 212.9 | 4 routes | 212.3 | 212.9 | 212.9 |
| start | 98.9 | 176.1 | 212.9 | 11 workers | 212.2 | 212.5 | 212.9 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 272,162 | 4.7 | 95.8 | 174.2 | 212.3 |
| z03 | 86 | 256,335 | 4.4 | 98.9 | 175.2 | 212.3 |
| z04 | 34 | 253,270 | 4.4 | 99.6 | 177.3 | 212.3 |
| z05 | 340 | 218,233 | 3.6 | 104.4 | 179.6 | 213.1 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 6,992 | 657 | 11 | 90 / 200 | udp-5-1 92 | tunnel 66 | 13 |
| 18 | 5,425 | 675 | 15 | 80 / 170 | udp-5-1 94 | tunnel 67 | 17 |
| 36 | 4,643 | 581 | 15 | 90 / 186 | udp-5-1 94 | tunnel 65 | 17 |
| 54 | 4,432 | 588 | 16 | 87 / 180 | udp-5-1 96 | tunnel 68 | 15 |
| 72 | 3,868 | 575 | 18 | 88 / 173 | udp-5-1 96 | tunnel 67 | 17 |
| 90 | 4,740 | 624 | 16 | 88 / 180 | udp-5-1 95 | tunnel 69 | 16 |
| 108 | 4,879 | 614 | 15 | 88 / 198 | udp-5-1 94 | tunnel 68 | 14 |
| 126 | 5,166 | 643 | 15 | 85 / 208 | udp-5-1 93 | tunnel 66 | 13 |
| 144 | 5,429 | 676 | 15 | 88 / 208 | udp-5-1 95 | tunnel 66 | 13 |
| 162 | 5,254 | 697 | 16 | 87 / 194 | udp-5-1 95 | tunnel 67 | 13 |
| 180 | 2,406 | 711 | 36 | 86 / 518 | udp-5-1 95 | tunnel 66 | 11 |
| 198 | 2,773 | 699 | 31 | 93 / 282 | udp-5-1 90 | tunnel 66 | 15 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 7 / 71 | 8 / 28 | 1 / 24 | 53 / 143 | 35 / 89 | 49 / 114 | 13 / 48 | 87 / 204 |
| 256 B | 232,882 | 7 / 66 | 8 / 28 | 1 / 29 | 48 / 137 | 40 / 92 | 51 / 118 | 14 / 45 | 86 / 196 |
| 1,024 B | 233,384 | 7 / 72 | 8 / 28 | 1 / 25 | 54 / 151 | 38 / 89 | 50 / 114 | 14 / 47 | 91 / 212 |
| 2,048 B | 232,884 | 7 / 86 | 9 / 30 | 1 / 19 | 52 / 141 | 36 / 92 | 49 / 115 | 14 / 54 | 90 / 211 |
| 16,384 B | 199,900 | 6 / 55 | 7 / 27 | 1 / 16 | 55 / 138 | 30 / 82 | 48 / 109 | 11 / 42 | 83 / 182 |
| 65,536 B | 79,960 | 5 / 74 | 6 / 24 | 1 / 34 | 55 / 142 | 28 / 80 | 45 / 105 | 11 / 54 | 81 / 203 |
| 262,144 B | 19,990 | 6 / 44 | 6 / 27 | 1 / 24 | 59 / 141 | 29 / 85 | 46 / 106 | 11 / 62 | 84 / 194 |
| 1,048,576 B | 500 | 11 / 28 | 6 / 14 | 1 / 4 | 72 / 153 | 34 / 83 | 36 / 129 | 24 / 34 | 107 / 252 |
| 4,194,304 B | 500 | 32 / 55 | 8 / 15 | 2 / 4 | 157 / 367 | 48 / 85 | 39 / 75 | 41 / 97 | 243 / 578 |
| To z02 | 272,162 | 6 / 70 | 8 / 28 | 1 / 29 | 56 / 141 | 43 / 92 | 49 / 113 | 14 / 49 | 91 / 205 |
| To z03 | 256,335 | 7 / 59 | 8 / 29 | 1 / 23 | 51 / 132 | 35 / 82 | 50 / 114 | 12 / 40 | 84 / 194 |
| To z04 | 253,270 | 7 / 67 | 8 / 29 | 1 / 26 | 54 / 150 | 24 / 76 | 49 / 113 | 13 / 50 | 88 / 209 |
| To z05 | 218,233 | 7 / 86 | 8 / 24 | 1 / 13 | 50 / 145 | 41 / 94 | 49 / 114 | 13 / 48 | 84 / 218 |
| The slowest 1% of the timed | 572 | 33 / 146 | 12 / 77 | 2 / 46 | 147 / 466 | 43 / 137 | 49 / 104 | 24 / 416 | 244 / 679 |

The machines, up to 176.2 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 28 | 6 | 14 | 0 | 52 | 16 | 54 | 1 | 165 | 201 |
| sink's follower | 6 | 11 | 0 | 3 to 4 | 0 to 1 | 85 | 9 to 13 | 47 to 51 | 0 to 1 | 52 | 0 to 1 |
| sender's leader | 8 | 22 | 12 | 14 | 1 | 51 | 15 | 25 | 0 | 437 | 816 |
| sender's follower | 8 | 7 to 9 | 0 | 3 to 4 | 0 | 88 to 91 | 7 | 23 to 25 | 0 | 41 | 218 to 219 |
| receiver's leader | 6 | 16 to 23 | 7 to 10 | 14 to 18 | 0 to 1 | 48 to 63 | 13 to 17 | 29 to 45 | 0 | 176 to 255 | 446 to 653 |
| receiver's follower | 6 | 9 to 13 | 0 to 1 | 6 to 8 | 0 to 4 | 78 to 85 | 9 to 13 | 28 to 41 | 0 | 208 to 301 | 6 to 12 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 36 | 4 | 8 | 52 | 2,230 |
| sink's leader | other: tunnel | 44 | 2 | 0 | 54 | 2,830 |
| sink's leader | replica: offsite | 42 | 2 | 0 | 56 | 360 |
| sink's leader | replica: udp | 37 | 4 | 0 | 59 | 1,550 |
| sink's leader | replica: rocksdb:low | 20 | 1 | 1 | 78 | 100 |
| sink's leader | replica: turns | 17 | 3 | 0 | 80 | 750 |
| sink's leader | replica: decoder | 8 | 1 | 0 | 91 | 160 |
| sink's follower | replica: loop | 31 | 0 | 8 | 61 | 1,450 |
| sink's follower | replica: rocksdb:low | 20 | 0 | 1 | 79 | 20 |
| sender's leader | replica: udp | 94 | 2 | 0 | 4 | 370 |
| sender's leader | other: tunnel | 67 | 1 | 0 | 32 | 1,930 |
| sender's leader | replica: loop | 46 | 2 | 7 | 45 | 1,850 |
| sender's leader | replica: turns | 44 | 2 | 0 | 54 | 760 |
| sender's leader | worker: network | 16 | 1 | 0 | 83 | 230 |
| sender's leader | replica: rocksdb:low | 13 | 0 | 1 | 86 | 100 |
| sender's leader | replica: helper | 9 | 1 | 0 | 90 | 200 |
| receiver's leader | other: tunnel | 56 | 3 | 0 | 41 | 2,300 |
| receiver's leader | replica: udp | 54 | 5 | 0 | 41 | 1,140 |
| receiver's leader | replica: loop | 45 | 4 | 5 | 46 | 1,650 |
| receiver's leader | replica: turns | 27 | 4 | 0 | 69 | 970 |
| receiver's leader | replica: syncer | 10 | 2 | 6 | 82 | 520 |
| receiver's leader | replica: decoder | 10 | 2 | 0 | 88 | 190 |
| receiver's leader | worker: network | 10 | 2 | 0 | 88 | 270 |
| receiver's follower | replica: loop | 19 | 0 | 3 | 78 | 780 |
| receiver's follower | other: tunnel | 17 | 0 | 0 | 83 | 1,510 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 25 | 4.5 | 4.6 | 1.9 | 1.2 | 0.0 | 3.3 | 1.8 | 0.2 | 7.4 | 1.0 | 1.0 | 18 |
| sink's follower (2) | 16.9 | 0.0 | 6.7 | 0.1 | 2.5 | 0.0 | 6.9 | 0.4 | 0.2 | 0.1 | 1.5 | 0.3 | 19 |
| sender's worker (3) | 11.1 | 0.9 | 4.6 | 0.0 | 0.0 | 3.6 | 0.0 | 1.8 | 0.2 | 0.0 | 0.0 | 0.6 to 1.2 | 90 |
| sender's leader (1) | 29 | 11.7 | 5.7 | 5.4 | 1.3 | 0.0 | 2.6 | 1.7 | 0.3 | 0.1 | 0.3 | 2.0 | 18 |
| sender's follower (2) | 8.1 | 0.0 | 3.1 | 0.0 | 0.6 | 0.0 | 3.8 | 0.4 | 0.1 | 0.0 | 0.5 | 0.2 to 0.3 | 10 |
| receiver's worker (11) | 36 | 4.7 | 11.8 | 0.0 | 0.0 | 9.0 | 0.0 | 8.2 | 1.0 | 0.9 | 0.0 | 0.9 to 2.2 | 115 |
| receiver's leader (4) | 74 | 24 | 22 | 8.8 | 6.1 | 0.0 | 8.7 | 3.2 | 1.1 | 0.2 | 1.7 | 0.9 to 1.3 | 42 |
| receiver's follower (7) | 40 | 0.2 | 16.2 | 0.0 | 8.2 | 0.0 | 11.9 | 2.2 | 1.0 | 0.1 | 3.0 | 0.3 to 0.6 | 56 |
| All | 239 | 46 | 75 | 16.2 | 19.7 | 12.6 | 37 | 19.6 | 4.1 | 8.8 | 8.1 |  |  |

In the 10 s before, these processes used 11.1 cores, which would come to 138 ns of that.

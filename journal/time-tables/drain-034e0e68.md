# The drain at 034e0e68

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 168.8 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 813 |
| The drain waited for, % of its time | destination 13, link 87 |
| Payments' lateness: p50, p99, most, ms | 229; 464; 1,056 |
| Other moves over their floor: p50, p99, ms | 58; 215 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 11,812,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 72.7 | 132.7 | 168.4 | 4 routes | 168.2 | 168.4 | 168.4 |
| seal | 72.7 | 132.7 | 168.4 | 4 routes | 168.2 | 168.4 | 168.4 |
| certify | 72.7 | 132.7 | 168.4 | 4 routes | 168.2 | 168.4 | 168.4 |
| cross | 72.8 | 132.8 | 168.7 | 4 routes | 168.2 | 168.7 | 168.7 |
| admit | 72.8 | 132.9 | 168.6 | 4 routes | 168.2 | 168.6 | 168.6 |
| fence | 72.9 | 132.9 | 168.6 | 4 routes | 168.3 | 168.6 | 168.6 |
| start | 72.8 | 132.9 | 168.7 | 12 workers | 168.2 | 168.7 | 168.7 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 90,582 | 4.5 | 67.4 | 130.7 | 168.3 |
| z03 | 86 | 452,545 | 4.0 | 50.4 | 114.1 | 168.4 |
| z04 | 34 | 87,430 | 4.6 | 70.0 | 132.4 | 168.4 |
| z05 | 340 | 369,443 | 4.0 | 101.9 | 147.7 | 168.8 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 7,505 | 675 | 11 | 81 / 230 | udp-5-1 75 | tunnel 64 | 7 |
| 15 | 6,834 | 811 | 14 | 85 / 192 | udp-5-1 88 | tunnel 70 | 9 |
| 30 | 6,568 | 824 | 15 | 85 / 282 | udp-5-1 88 | tunnel 69 | 10 |
| 45 | 6,694 | 826 | 15 | 81 / 270 | udp-5-1 88 | tunnel 70 | 8 |
| 60 | 6,697 | 834 | 15 | 67 / 176 | udp-5-1 90 | tunnel 71 | 8 |
| 75 | 6,696 | 832 | 15 | 64 / 145 | udp-5-1 90 | tunnel 70 | 8 |
| 90 | 6,661 | 832 | 15 | 67 / 219 | udp-5-1 90 | tunnel 70 | 9 |
| 105 | 6,542 | 813 | 15 | 80 / 557 | udp-5-1 89 | tunnel 69 | 9 |
| 120 | 6,298 | 833 | 16 | 71 / 362 | udp-5-1 89 | tunnel 70 | 12 |
| 135 | 2,891 | 840 | 35 | 68 / 230 | udp-5-1 89 | tunnel 69 | 10 |
| 150 | 2,769 | 836 | 37 | 84 / 578 | udp-5-1 90 | tunnel 69 | 5 |
| 165 | 1,998 | 746 | 46 | 113 / 548 | udp-5-1 68 | tunnel 52 | 2 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 10 / 108 | 7 / 23 | 1 / 9 | 29 / 120 | 26 / 99 | 28 / 83 | 20 / 98 | 75 / 251 |
| 256 B | 232,882 | 12 / 102 | 7 / 21 | 1 / 9 | 32 / 151 | 30 / 109 | 29 / 83 | 22 / 100 | 82 / 280 |
| 1,024 B | 233,384 | 12 / 108 | 7 / 22 | 1 / 9 | 33 / 124 | 30 / 104 | 28 / 81 | 22 / 102 | 85 / 270 |
| 2,048 B | 232,884 | 12 / 114 | 8 / 27 | 1 / 11 | 34 / 128 | 30 / 101 | 28 / 85 | 23 / 112 | 87 / 293 |
| 16,384 B | 199,900 | 6 / 101 | 6 / 20 | 0 / 6 | 18 / 79 | 18 / 70 | 27 / 85 | 16 / 72 | 52 / 180 |
| 65,536 B | 79,960 | 6 / 113 | 6 / 22 | 0 / 6 | 19 / 90 | 19 / 73 | 25 / 79 | 16 / 82 | 52 / 196 |
| 262,144 B | 19,990 | 6 / 122 | 5 / 21 | 0 / 7 | 18 / 90 | 18 / 73 | 25 / 74 | 17 / 75 | 51 / 198 |
| 1,048,576 B | 500 | 4 / 108 | 5 / 12 | 0 / 7 | 18 / 44 | 17 / 39 | 26 / 51 | 22 / 140 | 44 / 152 |
| 4,194,304 B | 500 | 6 / 75 | 8 / 17 | 0 / 4 | 18 / 82 | 29 / 72 | 23 / 39 | 49 / 106 | 56 / 174 |
| To z02 | 90,582 | 6 / 108 | 6 / 20 | 0 / 7 | 22 / 91 | 20 / 73 | 27 / 85 | 17 / 77 | 56 / 191 |
| To z03 | 452,545 | 10 / 66 | 7 / 22 | 1 / 9 | 36 / 128 | 32 / 114 | 28 / 82 | 26 / 109 | 89 / 249 |
| To z04 | 87,430 | 6 / 105 | 6 / 21 | 0 / 6 | 15 / 58 | 16 / 50 | 27 / 81 | 14 / 52 | 46 / 174 |
| To z05 | 369,443 | 11 / 120 | 7 / 26 | 1 / 9 | 26 / 103 | 25 / 76 | 28 / 88 | 17 / 78 | 70 / 504 |
| The slowest 1% of the timed | 625 | 34 / 147 | 9 / 33 | 1 / 12 | 117 / 542 | 38 / 179 | 30 / 67 | 117 / 448 | 443 / 621 |

The machines, up to 133.0 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 36 | 7 | 13 | 2 | 43 | 18 | 54 | 2 | 127 | 237 |
| sink's follower | 6 | 8 to 10 | 0 | 2 to 3 | 0 | 88 to 90 | 7 to 8 | 50 to 54 | 0 | 54 | 0 to 1 |
| sender's leader | 8 | 18 | 11 | 13 | 0 | 58 | 8 | 31 | 0 | 556 | 1,044 |
| sender's follower | 8 | 10 to 11 | 0 | 4 | 0 to 3 | 82 to 87 | 10 to 12 | 30 to 31 | 0 | 51 to 52 | 277 to 279 |
| receiver's leader | 6 | 17 to 26 | 8 to 9 | 15 to 17 | 0 to 8 | 42 to 60 | 13 to 15 | 37 to 55 | 0 | 245 to 289 | 614 to 736 |
| receiver's follower | 6 | 12 to 14 | 0 to 1 | 7 to 8 | 0 to 7 | 72 to 82 | 9 to 12 | 36 to 53 | 0 | 291 to 347 | 6 to 10 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 28 | 8 | 12 | 52 | 1,650 |
| sink's leader | replica: udp | 39 | 9 | 0 | 52 | 1,190 |
| sink's leader | replica: offsite | 44 | 3 | 0 | 53 | 300 |
| sink's leader | other: tunnel | 40 | 4 | 0 | 56 | 2,250 |
| sink's leader | replica: turns | 33 | 7 | 0 | 60 | 910 |
| sink's leader | replica: rocksdb:low | 24 | 2 | 1 | 73 | 140 |
| sink's leader | replica: decoder | 10 | 3 | 0 | 87 | 180 |
| sink's leader | replica: G1 Conc | 8 | 1 | 0 | 91 | 50 |
| sink's leader | replica: writer | 7 | 1 | 0 | 92 | 50 |
| sink's follower | replica: rocksdb:low | 21 | 0 | 1 | 78 | 20 |
| sink's follower | replica: loop | 17 | 0 | 3 | 80 | 1,370 |
| sender's leader | replica: udp | 87 | 2 | 0 | 11 | 670 |
| sender's leader | other: tunnel | 69 | 1 | 0 | 30 | 3,660 |
| sender's leader | replica: loop | 36 | 2 | 3 | 59 | 1,830 |
| sender's leader | replica: turns | 18 | 1 | 0 | 81 | 690 |
| sender's leader | replica: helper | 13 | 1 | 0 | 86 | 150 |
| sender's leader | replica: G1 Conc | 11 | 0 | 0 | 89 | 40 |
| sender's leader | replica: rocksdb:low | 10 | 0 | 0 | 90 | 100 |
| sender's leader | worker: network | 9 | 0 | 0 | 91 | 170 |
| sender's leader | worker: step-settlement | 8 | 0 | 0 | 92 | 30 |
| sender's follower | replica: loop | 14 | 0 | 3 | 83 | 520 |
| sender's follower | replica: rocksdb:low | 15 | 0 | 1 | 84 | 70 |
| sender's follower | worker: network | 16 | 0 | 0 | 84 | 140 |
| receiver's leader | other: tunnel | 55 | 4 | 0 | 41 | 1,960 |
| receiver's leader | replica: udp | 53 | 6 | 0 | 41 | 1,020 |
| receiver's leader | replica: loop | 48 | 6 | 4 | 42 | 1,490 |
| receiver's leader | replica: turns | 21 | 6 | 0 | 73 | 560 |
| receiver's leader | replica: syncer | 10 | 4 | 5 | 81 | 370 |
| receiver's leader | replica: decoder | 11 | 3 | 0 | 86 | 150 |
| receiver's leader | replica: rocksdb:low | 11 | 1 | 0 | 88 | 70 |
| receiver's leader | worker: network | 9 | 3 | 0 | 88 | 220 |
| receiver's follower | replica: loop | 26 | 0 | 3 | 71 | 970 |
| receiver's follower | other: tunnel | 17 | 1 | 0 | 82 | 1,320 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 24 | 3.8 | 2.9 | 3.1 | 1.2 | 0.0 | 3.4 | 1.9 | 0.2 | 7.9 | 0.7 | 1.5 | 27 |
| sink's follower (2) | 10.8 | 0.0 | 3.4 | 0.1 | 1.7 | 0.0 | 4.9 | 0.5 | 0.1 | 0.1 | 1.1 | 0.2 to 0.3 | 34 |
| sender's worker (3) | 8.7 | 0.7 | 3.6 | 0.0 | 0.0 | 2.8 | 0.0 | 1.4 | 0.3 | 0.0 | 0.0 | 0.6 to 0.9 | 44 |
| sender's leader (1) | 19.9 | 8.6 | 3.5 | 1.6 | 1.4 | 0.0 | 1.6 | 2.9 | 0.3 | 0.0 | 0.3 | 2.7 | 29 |
| sender's follower (2) | 8.6 | 0.0 | 2.7 | 0.0 | 0.5 | 0.0 | 4.8 | 0.4 | 0.1 | 0.1 | 0.5 | 0.3 to 0.4 | 23 |
| receiver's worker (12) | 32 | 3.9 | 9.9 | 0.0 | 0.0 | 7.8 | 0.0 | 8.4 | 1.2 | 0.6 | 0.0 | 1.2 to 2.2 | 145 |
| receiver's leader (4) | 60 | 19.0 | 18.3 | 4.6 | 4.0 | 0.0 | 7.3 | 5.5 | 1.2 | 0.2 | 1.7 | 1.9 to 2.5 | 75 |
| receiver's follower (8) | 45 | 0.3 | 16.3 | 0.0 | 6.7 | 0.0 | 12.3 | 7.8 | 1.4 | 0.1 | 3.3 | 1.5 to 2.2 | 81 |
| All | 209 | 36 | 61 | 9.3 | 15.4 | 10.6 | 34 | 29 | 4.8 | 9.0 | 7.5 |  |  |

In the 10 s before, these processes used 12.1 cores, which would come to 119 ns of that.

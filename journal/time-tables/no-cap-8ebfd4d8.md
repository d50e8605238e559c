# The drain with no cap, at 8ebfd4d8

This is what `time-table` printed, for a build a few commits before that one with the same carrier and pace. [The TCP carrier](../tcp-carrier.md#on-separate-machines) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 65.2 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | No cap |
| States' Mbit/s | 2,103 |
| The drain waited for, % of its time | destination 100 |
| Payments' lateness: p50, p99, most, ms | 196; 444; 1,759 |
| Other moves over their floor: p50, p99, ms | 176; 538 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 8,895,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 31.3 | 53.1 | 64.9 | 4 routes | 63.5 | 64.9 | 64.9 |
| seal | 31.4 | 53.1 | 64.9 | 4 routes | 63.5 | 64.9 | 64.9 |
| certify | 31.4 | 53.1 | 64.9 | 4 routes | 63.5 | 64.9 | 64.9 |
| cross | 31.4 | 53.3 | 65.1 | 4 routes | 63.5 | 65.1 | 65.1 |
| admit | 31.5 | 53.3 | 65.1 | 4 routes | 63.6 | 65.1 | 65.1 |
| fence | 31.6 | 53.3 | 65.1 | 4 routes | 63.6 | 65.1 | 65.1 |
| start | 31.5 | 53.3 | 65.1 | 12 workers | 63.6 | 65.1 | 65.1 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 248,318 | 4.3 | 31.6 | 53.8 | 63.6 |
| z03 | 86 | 249,960 | 4.3 | 31.0 | 52.7 | 64.3 |
| z04 | 34 | 251,855 | 4.4 | 31.3 | 53.6 | 63.7 |
| z05 | 340 | 249,867 | 4.2 | 32.4 | 54.3 | 65.2 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 12,518 | 951 | 9 | 128 / 229 | G1 Conc#0 53 | tunnel 56 | 6 |
| 6 | 17,822 | 2,013 | 14 | 171 / 788 | G1 Conc#0 57 | tunnel 70 | 6 |
| 12 | 17,476 | 2,146 | 15 | 171 / 605 | G1 Conc#1 52 | tunnel 69 | 15 |
| 18 | 17,413 | 2,241 | 16 | 180 / 555 | G1 Conc#1 51 | tunnel 68 | 18 |
| 24 | 13,976 | 1,990 | 17 | 164 / 742 | G1 Conc#1 49 | tunnel 65 | 24 |
| 30 | 15,799 | 1,983 | 15 | 173 / 683 | turns 50 | tunnel 64 | 19 |
| 36 | 18,126 | 2,169 | 15 | 174 / 735 | turns 49 | tunnel 68 | 12 |
| 42 | 19,423 | 2,421 | 15 | 187 / 852 | turns 52 | tunnel 72 | 9 |
| 48 | 18,476 | 2,375 | 16 | 196 / 745 | turns 51 | tunnel 71 | 16 |
| 54 | 9,301 | 2,686 | 35 | 197 / 832 | loop-4-1 51 | tunnel 77 | 10 |
| 60 | 7,244 | 2,166 | 37 | 256 / 1,517 | udp-5-1 39 | tunnel 54 | 22 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 32 / 106 | 26 / 68 | 5 / 35 | 44 / 568 | 65 / 231 | 25 / 74 | 50 / 229 | 174 / 772 |
| 256 B | 232,882 | 33 / 95 | 26 / 70 | 5 / 35 | 43 / 556 | 63 / 229 | 26 / 83 | 47 / 214 | 172 / 752 |
| 1,024 B | 233,384 | 34 / 115 | 26 / 71 | 5 / 35 | 47 / 573 | 63 / 219 | 25 / 74 | 47 / 217 | 179 / 769 |
| 2,048 B | 232,884 | 33 / 89 | 27 / 71 | 5 / 36 | 50 / 836 | 64 / 208 | 25 / 74 | 48 / 206 | 181 / 970 |
| 16,384 B | 199,900 | 27 / 111 | 25 / 65 | 5 / 33 | 36 / 469 | 66 / 248 | 25 / 71 | 55 / 229 | 164 / 617 |
| 65,536 B | 79,960 | 25 / 115 | 22 / 63 | 4 / 36 | 42 / 495 | 72 / 258 | 22 / 67 | 62 / 301 | 173 / 655 |
| 262,144 B | 19,990 | 26 / 118 | 23 / 64 | 4 / 31 | 39 / 481 | 68 / 230 | 23 / 65 | 60 / 238 | 171 / 655 |
| 1,048,576 B | 500 | 20 / 141 | 25 / 71 | 4 / 18 | 38 / 449 | 61 / 154 | 22 / 247 | 58 / 206 | 174 / 598 |
| 4,194,304 B | 500 | 19 / 120 | 18 / 57 | 4 / 33 | 40 / 135 | 59 / 258 | 19 / 80 | 66 / 414 | 185 / 508 |
| To z02 | 248,318 | 31 / 108 | 25 / 70 | 4 / 30 | 31 / 149 | 54 / 159 | 25 / 70 | 39 / 152 | 147 / 319 |
| To z03 | 249,960 | 32 / 115 | 26 / 68 | 5 / 33 | 72 / 516 | 91 / 258 | 25 / 78 | 75 / 273 | 230 / 675 |
| To z04 | 251,855 | 31 / 103 | 26 / 65 | 5 / 35 | 37 / 237 | 56 / 152 | 25 / 72 | 42 / 184 | 160 / 422 |
| To z05 | 249,867 | 32 / 95 | 26 / 70 | 5 / 39 | 51 / 931 | 69 / 251 | 24 / 75 | 56 / 248 | 191 / 1,107 |
| The slowest 1% of the timed | 625 | 30 / 89 | 23 / 54 | 4 / 61 | 814 / 1,937 | 117 / 388 | 24 / 68 | 98 / 274 | 960 / 2,083 |

The machines, up to 53.5 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 29 | 4 | 11 | 2 | 54 | 16 | 84 | 1 | 202 | 246 |
| sink's follower | 6 | 11 to 12 | 0 | 3 | 0 to 2 | 85 to 86 | 10 to 11 | 82 to 84 | 0 to 2 | 73 | 1 |
| sender's leader | 8 | 50 | 5 | 17 | 3 | 27 | 14 | 71 | 0 | 1,413 | 2,540 |
| sender's follower | 8 | 17 | 0 | 4 to 5 | 1 to 2 | 77 to 78 | 12 to 17 | 74 to 76 | 4 | 128 | 703 to 706 |
| receiver's leader | 6 | 35 to 41 | 4 to 5 | 15 to 17 | 2 to 6 | 32 to 43 | 11 to 14 | 83 to 104 | 0 to 1 | 550 to 584 | 1,434 to 1,566 |
| receiver's follower | 6 | 22 to 26 | 1 | 9 to 10 | 1 to 17 | 50 to 70 | 9 to 13 | 84 to 100 | 0 to 1 | 705 to 756 | 6 to 12 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 28 | 4 | 10 | 58 | 2,340 |
| sink's leader | other: tunnel | 31 | 2 | 0 | 67 | 2,890 |
| sink's leader | replica: udp | 27 | 4 | 0 | 69 | 1,260 |
| sink's leader | replica: offsite | 25 | 1 | 0 | 74 | 220 |
| sink's leader | replica: turns | 23 | 3 | 0 | 74 | 920 |
| sink's leader | replica: rocksdb:low | 23 | 1 | 0 | 76 | 80 |
| sink's leader | replica: decoder | 8 | 1 | 0 | 91 | 180 |
| sink's leader | replica: G1 Conc | 7 | 1 | 0 | 92 | 70 |
| sink's follower | replica: loop | 23 | 0 | 5 | 72 | 1,080 |
| sink's follower | replica: rocksdb:low | 20 | 0 | 0 | 80 | 30 |
| sender's leader | other: tunnel | 67 | 8 | 0 | 25 | 3,030 |
| sender's leader | replica: loop | 42 | 26 | 1 | 31 | 1,450 |
| sender's leader | replica: turns | 49 | 19 | 0 | 32 | 1,130 |
| sender's leader | replica: tcp-out | 35 | 26 | 0 | 39 | 1,400 |
| sender's leader | replica: udp | 37 | 22 | 0 | 41 | 1,500 |
| sender's leader | replica: G1 Conc | 48 | 9 | 0 | 43 | 680 |
| sender's leader | worker: network | 20 | 12 | 0 | 68 | 530 |
| sender's leader | replica: rocksdb:low | 21 | 6 | 0 | 73 | 420 |
| sender's leader | replica: background | 8 | 7 | 7 | 78 | 590 |
| sender's leader | replica: cipher | 10 | 8 | 0 | 82 | 220 |
| sender's leader | replica: helper | 6 | 7 | 0 | 87 | 260 |
| sender's leader | replica: syncer | 4 | 5 | 3 | 88 | 330 |
| sender's leader | replica: GC Thread | 5 | 3 | 0 | 92 | 200 |
| sender's leader | replica: decoder | 4 | 4 | 0 | 92 | 140 |
| sender's follower | replica: rocksdb:low | 24 | 0 | 1 | 75 | 170 |
| sender's follower | replica: loop | 19 | 0 | 0 | 81 | 400 |
| sender's follower | worker: network | 19 | 0 | 0 | 81 | 200 |
| sender's follower | other: tunnel | 16 | 1 | 0 | 83 | 1,610 |
| receiver's leader | replica: loop | 39 | 23 | 0 | 38 | 1,040 |
| receiver's leader | other: tunnel | 47 | 8 | 0 | 45 | 2,330 |
| receiver's leader | replica: turns | 30 | 14 | 0 | 56 | 630 |
| receiver's leader | replica: udp | 26 | 17 | 0 | 57 | 780 |
| receiver's leader | replica: syncer | 21 | 9 | 5 | 65 | 490 |
| receiver's leader | replica: decoder | 17 | 7 | 0 | 76 | 260 |
| receiver's leader | replica: tcp-in | 10 | 12 | 0 | 78 | 450 |
| receiver's leader | replica: G1 Conc | 15 | 6 | 0 | 79 | 170 |
| receiver's leader | worker: network | 11 | 7 | 0 | 82 | 280 |
| receiver's leader | replica: background | 4 | 3 | 2 | 91 | 230 |
| receiver's leader | replica: encoder | 5 | 4 | 0 | 91 | 140 |
| receiver's leader | replica: rocksdb:low | 8 | 1 | 0 | 91 | 100 |
| receiver's leader | worker: step-settlement | 7 | 2 | 0 | 91 | 100 |
| receiver's leader | replica: C2 CompilerThre | 4 | 4 | 0 | 92 | 70 |
| receiver's follower | replica: loop | 24 | 6 | 0 | 70 | 720 |
| receiver's follower | replica: syncer | 19 | 5 | 6 | 70 | 410 |
| receiver's follower | other: tunnel | 19 | 2 | 0 | 79 | 2,950 |
| receiver's follower | replica: decoder | 17 | 3 | 0 | 80 | 160 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 7.5 | 1.0 | 0.0 | 1.1 | 0.8 | 0.3 | 0.0 | 1.3 | 0.7 | 0.1 | 2.1 | 0.4 | 1.3 | 16 |
| sink's follower (2) | 5.0 | 0.0 | 0.0 | 1.8 | 0.0 | 0.5 | 0.0 | 2.2 | 0.3 | 0.1 | 0.0 | 0.6 | 0.4 | 15 |
| sender's worker (3) | 4.2 | 0.3 | 0.0 | 2.1 | 0.0 | 0.0 | 1.0 | 0.0 | 0.7 | 0.2 | 0.0 | 0.0 | 0.7 to 1.8 | 122 |
| sender's leader (1) | 14.5 | 1.4 | 1.3 | 1.6 | 1.8 | 1.6 | 0.0 | 1.5 | 4.9 | 0.3 | 0.1 | 0.2 | 11.3 | 33 |
| sender's follower (2) | 6.7 | 0.0 | 0.0 | 1.3 | 0.1 | 0.3 | 0.0 | 3.0 | 1.9 | 0.1 | 0.0 | 0.5 | 1.6 to 1.7 | 25 |
| receiver's worker (12) | 16.6 | 1.6 | 0.0 | 5.0 | 0.0 | 0.0 | 2.9 | 0.0 | 5.9 | 0.8 | 0.3 | 0.0 | 2.3 to 7.9 | 195 |
| receiver's leader (4) | 33 | 3.5 | 1.4 | 5.8 | 3.8 | 2.9 | 0.0 | 5.7 | 8.3 | 1.1 | 0.1 | 1.4 | 7.1 to 10.3 | 75 |
| receiver's follower (8) | 36 | 0.2 | 0.0 | 7.5 | 0.2 | 5.0 | 0.0 | 11.3 | 10.2 | 1.2 | 0.1 | 2.8 | 3.9 to 6.9 | 133 |
| All | 123 | 8.1 | 2.7 | 26 | 6.7 | 10.7 | 3.9 | 25 | 33 | 3.8 | 2.8 | 6.0 |  |  |

In the 10 s before, these processes used 11.0 cores, which would come to 42 ns of that.


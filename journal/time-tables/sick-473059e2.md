# The sick drain at 473059e2

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 191.5 |
| Jobs; their states, GB | 211,497; 2.79 |
| The states alone on the uplink, s | 148.7 |
| States' Mbit/s | 116 |
| The drain waited for, % of its time | link 97, sender 3 |
| Payments' lateness: p50, p99, most, ms | 279; 513; 1,225 |
| Other moves over their floor: p50, p99, ms | 34; 264 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 13,425,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 80.2 | 159.8 | 180.1 | 4 routes | 179.9 | 180.1 | 180.1 |
| seal | 80.2 | 159.9 | 180.2 | 4 routes | 180.0 | 180.2 | 180.2 |
| certify | 80.2 | 159.9 | 180.2 | 4 routes | 180.0 | 180.2 | 180.2 |
| cross | 80.3 | 159.9 | 180.2 | 4 routes | 180.0 | 180.2 | 180.2 |
| admit | 80.3 | 159.9 | 180.3 | 4 routes | 180.1 | 180.3 | 180.3 |
| fence | 80.4 | 160.0 | 180.4 | 4 routes | 180.2 | 180.4 | 180.4 |
| start | 80.3 | 159.9 | 180.6 | 12 workers | 180.0 | 180.6 | 180.6 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 10 | 51,784 | 0.7 | 80.1 | 160.7 | 180.4 |
| z03 | 86 | 53,186 | 0.7 | 80.7 | 157.4 | 180.2 |
| z04 | 34 | 53,164 | 0.7 | 82.2 | 160.3 | 180.2 |
| z05 | 340 | 53,363 | 0.7 | 79.8 | 161.0 | 180.1 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1,701 | 113 | 8 | 74 / 225 | udp-5-1 34 | tunnel 37 | 3 |
| 16 | 1,202 | 125 | 13 | 55 / 147 | udp-5-1 29 | tunnel 36 | 5 |
| 32 | 1,189 | 123 | 13 | 55 / 119 | udp-5-1 29 | tunnel 35 | 6 |
| 48 | 1,236 | 123 | 12 | 56 / 123 | udp-5-1 30 | tunnel 35 | 3 |
| 64 | 1,241 | 123 | 12 | 69 / 194 | udp-5-1 27 | tunnel 33 | 5 |
| 80 | 1,076 | 124 | 14 | 64 / 124 | loop-4-1 28 | tunnel 33 | 3 |
| 96 | 1,095 | 125 | 14 | 64 / 152 | udp-5-1 27 | tunnel 33 | 4 |
| 112 | 1,036 | 125 | 15 | 70 / 159 | udp-5-1 23 | tunnel 31 | 2 |
| 128 | 1,035 | 127 | 15 | 68 / 161 | udp-5-1 28 | tunnel 33 | 3 |
| 144 | 1,080 | 125 | 14 | 54 / 128 | udp-5-1 23 | tunnel 30 | 3 |
| 160 | 1,040 | 126 | 15 | 54 / 130 | udp-5-1 24 | tunnel 31 | 3 |
| 176 | 296 | 35 | 14 | 59 / 631 | turns 57 | tunnel 16 | 9 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 211,497 | 10 / 54 | 9 / 40 | 1 / 8 | 26 / 103 | 11 / 43 | 21 / 323 | 11 / 40 | 62 / 168 |
| 256 B | 50,942 | 11 / 57 | 10 / 40 | 1 / 7 | 25 / 113 | 11 / 51 | 22 / 305 | 11 / 33 | 63 / 181 |
| 1,024 B | 51,657 | 11 / 55 | 10 / 40 | 1 / 10 | 31 / 117 | 12 / 52 | 23 / 353 | 12 / 50 | 70 / 181 |
| 2,048 B | 47,872 | 11 / 55 | 11 / 47 | 1 / 10 | 36 / 104 | 11 / 37 | 23 / 323 | 12 / 38 | 76 / 181 |
| 16,384 B | 44,777 | 7 / 43 | 8 / 36 | 0 / 4 | 12 / 44 | 8 / 37 | 18 / 285 | 11 / 39 | 40 / 103 |
| 65,536 B | 13,078 | 7 / 46 | 8 / 32 | 0 / 5 | 11 / 51 | 8 / 32 | 17 / 322 | 10 / 37 | 37 / 101 |
| 262,144 B | 3,074 | 6 / 35 | 8 / 46 | 0 / 4 | 12 / 48 | 7 / 36 | 18 / 278 | 11 / 38 | 25 / 87 |
| 1,048,576 B | 57 | 4 / 6 | 5 / 11 | 0 / 0 | 5 / 27 | 6 / 8 | 45 / 330 | 10 / 13 | -12 / 101 |
| 4,194,304 B | 40 | 7 / 15 | 10 / 10 | 0 / 0 | 7 / 14 | 15 / 15 | 19 / 67 | 41 / 42 | -147 / -32 |
| To z02 | 51,784 | 9 / 47 | 9 / 36 | 1 / 10 | 26 / 84 | 10 / 52 | 21 / 345 | 11 / 50 | 62 / 154 |
| To z03 | 53,186 | 10 / 54 | 10 / 48 | 1 / 7 | 25 / 75 | 10 / 51 | 21 / 477 | 11 / 38 | 60 / 181 |
| To z04 | 53,164 | 9 / 55 | 10 / 40 | 1 / 8 | 25 / 88 | 10 / 43 | 21 / 304 | 11 / 38 | 60 / 142 |
| To z05 | 53,363 | 10 / 57 | 9 / 37 | 1 / 7 | 28 / 136 | 11 / 35 | 22 / 353 | 12 / 41 | 66 / 192 |
| The slowest 1% of the timed | 133 | 13 / 128 | 13 / 48 | 1 / 25 | 131 / 447 | 14 / 52 | 21 / 110 | 23 / 389 | 194 / 628 |

The machines, up to 160.0 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 22 | 5 | 11 | 18 | 46 | 17 | 40 | 3 | 92 | 173 |
| sink's follower | 6 | 7 | 0 | 2 to 3 | 1 | 90 to 91 | 6 to 8 | 35 to 37 | 0 to 1 | 39 | 0 to 1 |
| sender's leader | 8 | 12 | 4 | 8 | 2 | 74 | 4 | 6 | 0 | 88 | 157 |
| sender's follower | 8 | 6 | 1 | 3 | 7 | 83 | 5 | 7 | 1 | 11 | 49 |
| receiver's leader | 6 | 11 to 16 | 4 to 5 | 9 to 12 | 3 to 8 | 61 to 71 | 10 to 16 | 12 to 18 | 0 | 60 to 89 | 167 to 252 |
| receiver's follower | 6 | 5 to 9 | 0 to 1 | 4 to 5 | 0 to 5 | 81 to 88 | 6 to 10 | 10 to 16 | 0 | 70 to 102 | 5 to 10 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: loop | 32 | 5 | 8 | 55 | 1,800 |
| sink's leader | replica: udp | 29 | 6 | 0 | 65 | 1,290 |
| sink's leader | other: tunnel | 29 | 3 | 0 | 68 | 2,480 |
| sink's leader | replica: offsite | 29 | 2 | 0 | 69 | 170 |
| sink's leader | replica: rocksdb:low | 13 | 1 | 0 | 86 | 40 |
| sink's leader | replica: turns | 10 | 4 | 0 | 86 | 290 |
| sink's leader | replica: syncer | 2 | 2 | 4 | 92 | 140 |
| sink's follower | replica: loop | 19 | 0 | 5 | 76 | 1,200 |
| sender's leader | other: tunnel | 34 | 1 | 0 | 65 | 3,200 |
| sender's leader | replica: loop | 26 | 1 | 2 | 71 | 550 |
| sender's leader | replica: udp | 28 | 1 | 0 | 71 | 1,860 |
| sender's leader | replica: tcp-out | 11 | 1 | 0 | 88 | 970 |
| sender's leader | worker: step-settlement | 10 | 0 | 0 | 90 | 40 |
| receiver's leader | replica: loop | 39 | 2 | 8 | 51 | 2,090 |
| receiver's leader | other: tunnel | 34 | 2 | 0 | 64 | 3,150 |
| receiver's leader | replica: udp | 29 | 2 | 0 | 69 | 1,420 |
| receiver's leader | replica: turns | 16 | 2 | 0 | 82 | 580 |
| receiver's leader | worker: network | 7 | 1 | 0 | 92 | 200 |
| receiver's follower | replica: loop | 21 | 0 | 4 | 75 | 1,450 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 110 | 19.4 | 0.0 | 22 | 6.8 | 4.1 | 0.0 | 13.9 | 9.4 | 1.2 | 33 | 3.2 | 1.2 | 46 |
| sink's follower (2) | 56 | 0.3 | 0.0 | 25 | 0.1 | 6.5 | 0.0 | 23 | 1.2 | 0.8 | 0.4 | 5.3 | 0.2 | 17 |
| sender's worker (2) | 53 | 6.4 | 0.0 | 9.0 | 0.0 | 0.0 | 24 | 0.0 | 13.0 | 1.2 | 0.3 | 0.0 | 1.6 to 1.8 | 84 |
| sender's leader (1) | 63 | 18.0 | 7.1 | 17.2 | 4.4 | 2.6 | 0.0 | 5.3 | 5.3 | 3.2 | 0.3 | 0.6 | 0.5 | 46 |
| sender's follower (1) | 14.0 | 0.2 | 0.0 | 6.1 | 1.2 | 0.4 | 0.0 | 3.7 | 1.3 | 0.9 | 0.2 | 0.4 | 0.2 | 31 |
| receiver's worker (12) | 105 | 19.1 | 0.0 | 42 | 0.1 | 0.0 | 24 | 0.0 | 11.9 | 4.8 | 2.9 | 0.0 | 0.2 to 0.4 | 93 |
| receiver's leader (4) | 229 | 62 | 3.8 | 97 | 17.6 | 11.8 | 0.0 | 15.8 | 13.7 | 6.6 | 0.9 | 3.3 | 0.8 to 1.0 | 21 |
| receiver's follower (8) | 157 | 1.5 | 0.0 | 81 | 0.0 | 20 | 0.0 | 34 | 12.7 | 6.9 | 1.3 | 6.5 | 0.3 to 0.6 | 58 |
| All | 788 | 126 | 10.9 | 299 | 30 | 46 | 47 | 95 | 68 | 26 | 40 | 19.4 |  |  |

In the 10 s before, these processes used 10.2 cores, which would come to 700 ns of that.

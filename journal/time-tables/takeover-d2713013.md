# The takeover at d2713013

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 71.9 |
| Jobs; stranded | 1,000,000; 0 |
| Other moves' overhead in the whole run: p50, p99, ms | 148; 1,089 |
| New leaders meanwhile | z03 |
| Payments checked; violations; problems | 16,107,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| start | 28.7 | 64.1 | 71.9 | 12 workers | 65.3 | 71.3 | 71.9 |

When each standby started its jobs, in seconds:

| Zone | Jobs | First | Half | 90% | All |
| --- | --- | --- | --- | --- | --- |
| z02 | 283,234 | 2.7 | 43.3 | 64.4 | 69.9 |
| z03 | 280,488 | 1.8 | 29.6 | 61.6 | 65.3 |
| z04 | 280,950 | 1.4 | 35.2 | 67.7 | 71.9 |
| z05 | 155,328 | 1.3 | 17.5 | 27.4 | 50.6 |

The machines, up to 64.1 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 40 | 8 | 12 | 21 | 22 | 16 | 69 | 0 | 120 | 219 |
| sink's follower | 6 | 11 to 13 | 0 | 4 | 7 | 76 to 78 | 11 to 13 | 64 to 69 | 0 to 4 | 51 to 52 | 1 |
| receiver's leader | 6 | 32 to 48 | 6 to 7 | 11 to 12 | 2 to 24 | 19 to 47 | 18 to 33 | 22 to 29 | 34 to 68 | 97 to 127 | 489 to 684 |
| receiver's follower | 6 | 13 to 29 | 1 to 2 | 5 to 8 | 1 to 9 | 54 to 81 | 7 to 30 | 16 to 31 | 0 to 15 | 191 to 306 | 8 to 100 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: reader | 55 | 10 | 1 | 34 | 410 |
| sink's leader | replica: udp | 46 | 19 | 0 | 35 | 1,250 |
| sink's leader | replica: turns | 46 | 14 | 0 | 40 | 670 |
| sink's leader | other: tunnel | 35 | 7 | 0 | 58 | 2,050 |
| sink's leader | replica: loop | 16 | 16 | 5 | 63 | 970 |
| sink's leader | replica: rocksdb:low | 27 | 5 | 1 | 67 | 210 |
| sink's leader | replica: offsite | 10 | 5 | 0 | 85 | 100 |
| sink's leader | replica: G1 Conc | 11 | 3 | 0 | 86 | 100 |
| sink's leader | replica: decoder | 7 | 6 | 0 | 87 | 120 |
| sink's leader | replica: syncer | 2 | 5 | 4 | 89 | 200 |
| sink's leader | replica: C2 CompilerThre | 4 | 4 | 0 | 92 | 40 |
| sink's leader | replica: encoder | 2 | 6 | 0 | 92 | 160 |
| sink's leader | replica: writer | 6 | 2 | 0 | 92 | 60 |
| sink's follower | replica: rocksdb:low | 28 | 0 | 2 | 70 | 30 |
| sink's follower | replica: loop | 20 | 0 | 4 | 76 | 590 |
| receiver's leader | replica: turns | 39 | 21 | 1 | 39 | 610 |
| receiver's leader | replica: reader | 28 | 19 | 12 | 41 | 700 |
| receiver's leader | replica: udp | 35 | 24 | 0 | 41 | 1,220 |
| receiver's leader | replica: loop | 27 | 28 | 0 | 45 | 920 |
| receiver's leader | other: tunnel | 36 | 9 | 0 | 55 | 2,310 |
| receiver's leader | replica: decoder | 19 | 12 | 0 | 69 | 300 |
| receiver's leader | worker: network | 10 | 13 | 0 | 77 | 230 |
| receiver's leader | replica: C2 CompilerThre | 9 | 9 | 0 | 82 | 160 |
| receiver's leader | replica: G1 Conc | 12 | 5 | 0 | 83 | 140 |
| receiver's leader | worker: GC Thread | 6 | 11 | 0 | 83 | 130 |
| receiver's leader | replica: syncer | 4 | 7 | 5 | 84 | 160 |
| receiver's leader | worker: step-settlement | 9 | 6 | 0 | 85 | 100 |
| receiver's leader | worker: udp | 5 | 9 | 0 | 86 | 200 |
| receiver's leader | replica: rocksdb:low | 9 | 4 | 0 | 87 | 120 |
| receiver's leader | replica: encoder | 5 | 6 | 0 | 89 | 110 |
| receiver's leader | replica: background | 2 | 5 | 2 | 91 | 90 |
| receiver's leader | replica: C1 CompilerThre | 4 | 4 | 0 | 92 | 110 |
| receiver's follower | replica: decoder | 21 | 4 | 0 | 75 | 120 |
| receiver's follower | replica: loop | 16 | 4 | 2 | 78 | 490 |
| receiver's follower | worker: network | 15 | 4 | 0 | 81 | 270 |
| receiver's follower | other: tunnel | 15 | 3 | 0 | 82 | 1,010 |
| receiver's follower | worker: step-settlement | 16 | 1 | 0 | 83 | 80 |

CPU in seconds, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | GB written | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 199 | 32 | 0.0 | 11.6 | 33 | 42 | 0.0 | 28 | 21 | 6.2 | 25 | 5.0 | 3.9 | 53 |
| sink's follower (2) | 105 | 0.2 | 0.0 | 29 | 6.4 | 10.0 | 0.0 | 54 | 3.8 | 2.0 | 0.7 | 9.3 | 0.5 | 30 |
| receiver's worker (12) | 636 | 50 | 0.0 | 96 | 0.1 | 0.0 | 258 | 0.0 | 213 | 14.4 | 3.2 | 0.0 | 1.8 to 26 | 161 |
| receiver's leader (4) | 599 | 105 | 0.0 | 81 | 103 | 128 | 0.0 | 56 | 94 | 29 | 3.5 | 7.0 | 3.5 to 7.9 | 85 |
| receiver's follower (8) | 349 | 6.4 | 0.0 | 78 | 17.4 | 87 | 0.0 | 83 | 61 | 13.4 | 2.4 | 12.6 | 0.9 to 3.0 | 59 |
| All | 1,889 | 195 | 0.0 | 296 | 159 | 268 | 258 | 221 | 393 | 65 | 35 | 34 |  |  |

# The takeover at 9e40831e

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 68.9 |
| Jobs; stranded | 1,000,000; 0 |
| Other moves' overhead in the whole run: p50, p99, ms | 78; 14,328 |
| New leaders meanwhile | z02 |
| Payments checked; violations; problems | 17,255,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| start | 26.0 | 50.2 | 68.9 | 12 workers | 63.6 | 68.5 | 68.9 |

When each standby started its jobs, in seconds:

| Zone | Jobs | First | Half | 90% | All |
| --- | --- | --- | --- | --- | --- |
| z02 | 281,676 | 1.3 | 33.4 | 53.8 | 68.9 |
| z03 | 272,003 | 1.3 | 28.1 | 50.1 | 68.1 |
| z04 | 274,408 | 1.5 | 27.6 | 48.3 | 64.0 |
| z05 | 171,913 | 1.5 | 15.3 | 24.9 | 33.7 |

The machines, up to 50.2 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 52 | 8 | 15 | 0 | 25 | 15 | 86 | 1 | 155 | 277 |
| sink's follower | 6 | 17 to 18 | 0 | 4 to 5 | 0 to 1 | 77 to 80 | 13 to 15 | 82 to 83 | 1 to 2 | 74 | 1 |
| receiver's leader | 6 | 41 to 50 | 8 to 9 | 12 to 14 | 0 to 2 | 29 to 37 | 10 to 12 | 23 to 31 | 13 to 30 | 99 to 155 | 578 to 647 |
| receiver's follower | 6 | 17 to 31 | 1 to 2 | 4 to 6 | 0 to 4 | 59 to 79 | 3 to 8 | 22 to 31 | 0 to 3 | 232 to 279 | 10 to 35 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: reader | 67 | 8 | 1 | 24 |  |
| sink's leader | replica: turns | 58 | 12 | 0 | 30 |  |
| sink's leader | replica: udp | 50 | 19 | 0 | 31 |  |
| sink's leader | other: tunnel | 48 | 6 | 0 | 46 |  |
| sink's leader | replica: rocksdb:low | 41 | 5 | 0 | 54 |  |
| sink's leader | replica: loop | 21 | 17 | 7 | 55 |  |
| sink's leader | replica: offsite | 18 | 5 | 0 | 77 |  |
| sink's leader | replica: G1 Conc | 16 | 3 | 0 | 81 |  |
| sink's leader | replica: decoder | 8 | 5 | 0 | 87 |  |
| sink's leader | replica: writer | 8 | 2 | 0 | 90 |  |
| sink's leader | replica: C2 CompilerThre | 5 | 3 | 0 | 92 |  |
| sink's leader | replica: rocksdb:high | 6 | 2 | 0 | 92 |  |
| sink's follower | replica: rocksdb:low | 40 | 0 | 2 | 58 |  |
| sink's follower | replica: loop | 24 | 0 | 6 | 70 |  |
| receiver's leader | replica: turns | 68 | 12 | 4 | 16 |  |
| receiver's leader | replica: udp | 44 | 18 | 0 | 38 |  |
| receiver's leader | other: tunnel | 46 | 5 | 0 | 49 |  |
| receiver's leader | replica: loop | 31 | 13 | 1 | 55 |  |
| receiver's leader | replica: decoder | 24 | 6 | 0 | 70 |  |
| receiver's leader | worker: network | 14 | 8 | 0 | 78 |  |
| receiver's leader | replica: C2 CompilerThre | 12 | 9 | 0 | 79 |  |
| receiver's leader | replica: G1 Conc | 16 | 5 | 0 | 79 |  |
| receiver's leader | replica: rocksdb:low | 13 | 2 | 1 | 84 |  |
| receiver's leader | worker: step-settlement | 12 | 4 | 0 | 84 |  |
| receiver's leader | worker: udp | 7 | 6 | 0 | 87 |  |
| receiver's leader | replica: syncer | 7 | 3 | 2 | 88 |  |
| receiver's leader | replica: C1 CompilerThre | 6 | 4 | 0 | 90 |  |
| receiver's leader | worker: GC Thread | 5 | 5 | 0 | 90 |  |
| receiver's leader | replica: encoder | 5 | 3 | 0 | 92 |  |
| receiver's follower | replica: decoder | 24 | 1 | 0 | 75 |  |
| receiver's follower | worker: step-settlement | 17 | 1 | 0 | 82 |  |
| receiver's follower | worker: network | 15 | 2 | 0 | 83 |  |
| receiver's follower | replica: loop | 14 | 2 | 0 | 84 |  |

CPU in seconds, over the whole time, with payments and other moves:

| Processes | All | UDP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | GB written | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 251 | 33 | 15.0 | 37 | 56 | 0.0 | 34 | 29 | 6.0 | 41 | 5.7 | 2.8 | 45 |
| sink's follower (2) | 130 | 0.3 | 35 | 11.8 | 10.8 | 0.0 | 67 | 3.8 | 1.5 | 0.5 | 10.6 | 0.5 to 0.6 | 17 |
| receiver's worker (12) | 771 | 55 | 110 | 0.0 | 0.0 | 323 | 0.0 | 259 | 22 | 3.0 | 0.0 | 2.6 to 12.3 | 161 |
| receiver's leader (4) | 658 | 128 | 80 | 158 | 66 | 0.0 | 66 | 122 | 35 | 2.8 | 7.2 | 5.8 to 7.5 | 105 |
| receiver's follower (8) | 383 | 3.9 | 65 | 11.7 | 88 | 0.0 | 115 | 83 | 15.3 | 1.4 | 13.9 | 1.7 to 3.4 | 167 |
| All | 2,194 | 220 | 305 | 218 | 221 | 323 | 282 | 497 | 80 | 49 | 37 |  |  |

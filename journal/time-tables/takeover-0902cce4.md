# The takeover at 0902cce4

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 40.1 |
| Jobs; stranded | 1,000,000; 0 |
| Other moves' overhead in the whole run: p50, p99, ms | 63; 565 |
| New leaders meanwhile | None |
| Payments checked; violations; problems | 16,180,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| start | 16.6 | 30.0 | 40.1 | 12 workers | 34.1 | 39.3 | 40.1 |

When each standby started its jobs, in seconds:

| Zone | Jobs | First | Half | 90% | All |
| --- | --- | --- | --- | --- | --- |
| z02 | 292,101 | 1.1 | 17.5 | 30.2 | 39.2 |
| z03 | 287,937 | 1.2 | 18.5 | 31.6 | 40.1 |
| z04 | 249,007 | 1.3 | 17.0 | 26.7 | 34.1 |
| z05 | 170,955 | 1.8 | 10.6 | 16.2 | 19.2 |

The machines, up to 30.0 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 6 | 47 | 7 | 12 | 0 | 33 | 12 | 132 | 0 | 208 | 382 |
| sink's follower | 6 | 16 to 17 | 0 | 4 | 1 to 2 | 78 to 80 | 13 to 14 | 129 to 134 | 0 to 3 | 103 to 104 | 1 |
| receiver's leader | 6 | 41 to 59 | 5 to 6 | 9 to 11 | 1 to 4 | 24 to 45 | 17 to 26 | 26 to 30 | 75 to 111 | 63 to 107 | 686 to 905 |
| receiver's follower | 6 | 23 to 38 | 1 to 2 | 6 to 7 | 0 to 11 | 49 to 68 | 7 to 9 | 15 to 42 | 0 to 3 | 286 to 437 | 12 to 22 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: reader | 62 | 9 | 1 | 28 | 920 |
| sink's leader | replica: turns | 55 | 10 | 0 | 35 | 1,250 |
| sink's leader | replica: udp | 43 | 18 | 0 | 39 | 2,140 |
| sink's leader | other: tunnel | 39 | 6 | 0 | 55 | 3,920 |
| sink's leader | replica: loop | 18 | 13 | 6 | 63 | 2,090 |
| sink's leader | replica: rocksdb:low | 30 | 6 | 1 | 63 | 540 |
| sink's leader | replica: offsite | 18 | 4 | 0 | 78 | 380 |
| sink's leader | replica: G1 Conc | 15 | 3 | 0 | 82 | 160 |
| sink's leader | replica: decoder | 7 | 4 | 0 | 89 | 220 |
| sink's leader | replica: writer | 8 | 2 | 0 | 90 | 150 |
| sink's leader | replica: syncer | 2 | 4 | 2 | 92 | 310 |
| sink's follower | replica: rocksdb:low | 34 | 0 | 1 | 65 | 60 |
| sink's follower | replica: loop | 21 | 0 | 4 | 75 | 1,340 |
| receiver's leader | replica: reader | 44 | 19 | 10 | 27 | 1,510 |
| receiver's leader | replica: turns | 50 | 21 | 0 | 29 | 710 |
| receiver's leader | replica: loop | 27 | 27 | 1 | 45 | 1,050 |
| receiver's leader | replica: udp | 26 | 23 | 0 | 51 | 1,380 |
| receiver's leader | other: tunnel | 32 | 8 | 0 | 60 | 3,010 |
| receiver's leader | replica: decoder | 27 | 13 | 0 | 60 | 460 |
| receiver's leader | worker: network | 16 | 14 | 0 | 70 | 300 |
| receiver's leader | worker: step-settlement | 15 | 9 | 0 | 76 | 150 |
| receiver's leader | replica: G1 Conc | 14 | 8 | 0 | 78 | 140 |
| receiver's leader | worker: GC Thread | 9 | 10 | 0 | 81 | 190 |
| receiver's leader | worker: udp | 8 | 11 | 0 | 81 | 390 |
| receiver's leader | replica: syncer | 4 | 6 | 2 | 88 | 200 |
| receiver's leader | replica: encoder | 5 | 6 | 0 | 89 | 150 |
| receiver's leader | replica: rocksdb:low | 7 | 4 | 0 | 89 | 90 |
| receiver's leader | replica: background | 3 | 5 | 2 | 90 | 160 |
| receiver's leader | replica: C2 CompilerThre | 3 | 5 | 0 | 92 | 70 |
| receiver's leader | worker: VM Thread | 3 | 5 | 0 | 92 | 220 |
| receiver's follower | replica: decoder | 30 | 3 | 0 | 67 | 170 |
| receiver's follower | worker: step-settlement | 24 | 2 | 0 | 74 | 170 |
| receiver's follower | worker: network | 20 | 5 | 0 | 75 | 430 |
| receiver's follower | replica: loop | 13 | 5 | 0 | 82 | 320 |
| receiver's follower | other: tunnel | 14 | 3 | 0 | 83 | 1,260 |
| receiver's follower | worker: udp | 11 | 5 | 0 | 84 | 430 |

CPU in seconds, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | GB written | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 129 | 17.1 | 0.0 | 8.2 | 20 | 31 | 0.0 | 15.0 | 18.9 | 3.8 | 13.7 | 5.0 | 4.1 | 33 |
| sink's follower (2) | 71 | 0.1 | 0.0 | 17.9 | 7.0 | 5.9 | 0.0 | 35 | 3.3 | 1.1 | 0.4 | 9.8 | 0.6 to 0.7 | 27 |
| receiver's worker (12) | 567 | 44 | 0.0 | 78 | 0.1 | 0.0 | 230 | 0.0 | 200 | 12.0 | 2.7 | 0.0 | 3.6 to 23 | 242 |
| receiver's leader (4) | 357 | 47 | 0.0 | 46 | 64 | 94 | 0.0 | 29 | 64 | 10.9 | 1.8 | 4.0 | 4.8 to 8.2 | 102 |
| receiver's follower (8) | 233 | 1.7 | 0.0 | 39 | 24 | 63 | 0.0 | 52 | 42 | 9.4 | 1.4 | 8.2 | 1.5 to 3.1 | 73 |
| All | 1,355 | 110 | 0.0 | 189 | 115 | 194 | 230 | 132 | 328 | 37 | 19.9 | 27 |  |  |

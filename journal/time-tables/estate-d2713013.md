# The estate's drain at d2713013

This is what `time-table` printed, less the rows for threads of the kernel, the host and `watch-machine`. [Where the time goes](../where-the-time-goes.md) has the method.
Its tables of machines and processes leave out the 38 zones that share machines.

The outcome:

| Measure | Result |
| --- | --- |
| Took, s | 193.4 |
| Jobs; their states, GB | 1,000,000; 17.15 |
| The states alone on the uplink, s | 137.2 |
| States' Mbit/s | 710 |
| The drain waited for, % of its time | link 100 |
| Payments' lateness: p50, p99, most, ms | 271; 3,622; 9,667 |
| Other moves over their floor: p50, p99, ms | 68; 2,445 |
| New leaders meanwhile | z01, z02, z02, z32, z29, z26, z02, sink, sink, sink, sink |
| Payments checked; violations; problems | 24,024,000; 0; 0 |

When each phase had ended, in seconds:

| Phase | Half of the jobs | 90% | All | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| stop | 90.1 | 157.1 | 193.0 | 39 routes | 191.3 | 192.2 | 193.0 |
| seal | 90.2 | 157.1 | 193.0 | 39 routes | 191.3 | 192.2 | 193.0 |
| certify | 90.2 | 157.1 | 193.0 | 39 routes | 191.3 | 192.2 | 193.0 |
| cross | 90.5 | 157.2 | 193.2 | 39 routes | 192.1 | 193.0 | 193.2 |
| admit | 90.2 | 157.3 | 193.2 | 39 routes | 191.5 | 192.3 | 193.2 |
| fence | 90.4 | 157.3 | 193.3 | 39 routes | 192.3 | 192.6 | 193.3 |
| start | 90.6 | 157.3 | 193.2 | 39 workers | 192.2 | 193.0 | 193.2 |

The receivers:

| Zone | Round trip, ms | Jobs | GB | Half done, s | 90% | All |
| --- | --- | --- | --- | --- | --- | --- |
| z02 | 340 | 21,032 | 0.3 | 89.1 | 160.3 | 192.6 |
| z03 | 92 | 23,948 | 0.4 | 89.8 | 155.5 | 192.3 |
| z04 | 256 | 24,364 | 0.4 | 90.8 | 158.0 | 192.3 |
| z05 | 42 | 24,995 | 0.4 | 89.4 | 156.8 | 192.4 |
| z06 | 10 | 25,281 | 0.5 | 90.4 | 155.5 | 192.3 |
| z07 | 340 | 25,572 | 0.5 | 90.4 | 155.5 | 193.1 |
| z08 | 92 | 25,566 | 0.5 | 90.2 | 157.7 | 192.4 |
| z09 | 256 | 25,613 | 0.5 | 89.0 | 155.8 | 192.8 |
| z10 | 42 | 24,689 | 0.4 | 90.5 | 154.2 | 192.0 |
| z11 | 10 | 25,223 | 0.5 | 88.8 | 158.5 | 192.5 |
| z12 | 340 | 25,663 | 0.4 | 85.9 | 157.5 | 192.5 |
| z13 | 92 | 26,202 | 0.5 | 89.1 | 156.3 | 192.6 |
| z14 | 256 | 26,400 | 0.4 | 91.4 | 160.3 | 193.1 |
| z15 | 42 | 24,524 | 0.4 | 88.1 | 156.7 | 192.3 |
| z16 | 10 | 24,923 | 0.5 | 92.6 | 159.8 | 192.3 |
| z17 | 340 | 26,639 | 0.5 | 94.0 | 158.8 | 193.0 |
| z18 | 92 | 25,548 | 0.5 | 91.4 | 159.5 | 192.4 |
| z19 | 256 | 25,427 | 0.4 | 87.5 | 160.6 | 192.5 |
| z20 | 42 | 24,877 | 0.5 | 89.2 | 155.8 | 192.4 |
| z21 | 10 | 26,184 | 0.5 | 89.9 | 156.7 | 192.3 |
| z22 | 340 | 26,382 | 0.5 | 92.3 | 159.3 | 193.4 |
| z23 | 92 | 24,520 | 0.3 | 96.9 | 159.5 | 192.7 |
| z24 | 256 | 23,395 | 0.2 | 91.2 | 156.5 | 192.8 |
| z25 | 42 | 26,261 | 0.5 | 90.0 | 156.4 | 192.3 |
| z26 | 10 | 25,729 | 0.5 | 90.9 | 158.1 | 192.4 |
| z27 | 340 | 25,961 | 0.5 | 92.3 | 160.3 | 193.2 |
| z28 | 92 | 25,648 | 0.5 | 89.6 | 157.9 | 192.4 |
| z29 | 256 | 25,591 | 0.5 | 92.5 | 155.1 | 193.2 |
| z30 | 42 | 26,663 | 0.5 | 91.5 | 157.5 | 192.3 |
| z31 | 10 | 25,550 | 0.4 | 89.2 | 158.4 | 192.3 |
| z32 | 340 | 25,179 | 0.4 | 90.3 | 158.1 | 192.7 |
| z33 | 92 | 25,616 | 0.5 | 89.8 | 157.4 | 192.4 |
| z34 | 256 | 25,535 | 0.4 | 93.3 | 158.9 | 192.5 |
| z35 | 42 | 24,885 | 0.5 | 91.1 | 154.9 | 192.4 |
| z36 | 10 | 25,898 | 0.5 | 91.3 | 156.4 | 192.3 |
| z37 | 340 | 26,289 | 0.5 | 90.8 | 158.3 | 193.2 |
| z38 | 92 | 26,259 | 0.5 | 91.8 | 157.0 | 192.5 |
| z39 | 256 | 26,021 | 0.5 | 92.0 | 157.5 | 192.8 |
| z40 | 42 | 35,948 | 0.5 | 88.5 | 157.2 | 192.4 |

The course:

| From, s | Jobs a second | States' Mbit/s | Mean KiB | Stopped, p50 / p99 | Sender's busiest thread, % | Busiest outside Custody, % | Its disk, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 5,680 | 483 | 10 | 205 / 918 | udp-5-1 54 | tunnel 48 | 17 |
| 17 | 5,626 | 625 | 14 | 163 / 748 | udp-5-1 55 | tunnel 52 | 26 |
| 34 | 5,543 | 676 | 15 | 152 / 719 | udp-5-1 55 | tunnel 53 | 27 |
| 51 | 5,063 | 656 | 16 | 183 / 744 | udp-5-1 50 | tunnel 51 | 17 |
| 68 | 5,196 | 636 | 15 | 199 / 767 | turns 44 | tunnel 48 | 16 |
| 85 | 6,769 | 829 | 15 | 152 / 626 | udp-5-1 61 | tunnel 68 | 14 |
| 102 | 5,169 | 560 | 13 | 107 / 4,947 | udp-5-1 28 | tunnel 39 | 7 |
| 119 | 6,637 | 848 | 16 | 98 / 458 | udp-5-1 62 | tunnel 68 | 16 |
| 136 | 5,690 | 750 | 16 | 126 / 564 | udp-5-1 56 | tunnel 56 | 19 |
| 153 | 3,807 | 844 | 27 | 93 / 415 | udp-5-1 57 | tunnel 62 | 14 |
| 170 | 2,888 | 853 | 36 | 90 / 508 | udp-5-1 61 | tunnel 69 | 9 |
| 187 | 2,008 | 826 | 50 | 98 / 367 | udp-5-1 56 | tunnel 59 | 9 |

A single job, in ms over the links' delay, p50 / p99:

| Jobs | Count | stop | seal | certify | cross | admit | fence | start | Stopped, over its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1,000,000 | 41 / 162 | 25 / 130 | 4 / 55 | 21 / 322 | 27 / 183 | 48 / 4,083 | 16 / 427 | 143 / 768 |
| 256 B | 232,882 | 43 / 171 | 26 / 130 | 4 / 57 | 23 / 288 | 30 / 188 | 49 / 4,494 | 16 / 443 | 151 / 794 |
| 1,024 B | 233,384 | 43 / 169 | 27 / 135 | 4 / 57 | 26 / 395 | 30 / 202 | 49 / 4,458 | 17 / 455 | 156 / 843 |
| 2,048 B | 232,884 | 43 / 173 | 28 / 134 | 4 / 58 | 27 / 405 | 29 / 185 | 51 / 4,458 | 16 / 442 | 156 / 833 |
| 16,384 B | 199,900 | 38 / 150 | 22 / 122 | 3 / 51 | 14 / 144 | 24 / 156 | 44 / 3,691 | 15 / 231 | 125 / 478 |
| 65,536 B | 79,960 | 29 / 150 | 19 / 112 | 2 / 46 | 14 / 132 | 20 / 149 | 44 / 3,065 | 13 / 217 | 100 / 454 |
| 262,144 B | 19,990 | 23 / 150 | 18 / 111 | 2 / 46 | 14 / 151 | 19 / 134 | 45 / 3,707 | 13 / 223 | 91 / 436 |
| 1,048,576 B | 500 | 14 / 54 | 16 / 30 | 1 / 16 | 13 / 32 | 18 / 43 | 52 / 96 | 16 / 40 | 82 / 435 |
| 4,194,304 B | 500 | 13 / 126 | 19 / 85 | 2 / 26 | 15 / 67 | 27 / 79 | 36 / 1,099 | 47 / 297 | 93 / 470 |
| To z02 | 21,032 | 35 / 150 | 23 / 118 | 4 / 75 | 37 / 2,185 | 42 / 591 | 48 / 3,764 | 29 / 616 | 191 / 3,072 |
| To z03 | 23,948 | 38 / 150 | 24 / 118 | 4 / 55 | 19 / 113 | 25 / 186 | 46 / 3,804 | 14 / 419 | 115 / 722 |
| To z04 | 24,364 | 44 / 165 | 25 / 125 | 4 / 74 | 43 / 324 | 54 / 242 | 51 / 3,840 | 38 / 348 | 202 / 765 |
| To z05 | 24,995 | 34 / 160 | 28 / 118 | 4 / 51 | 16 / 149 | 19 / 130 | 47 / 4,458 | 12 / 352 | 116 / 622 |
| To z06 | 25,281 | 37 / 173 | 25 / 130 | 4 / 47 | 17 / 67 | 18 / 102 | 44 / 4,053 | 12 / 411 | 112 / 623 |
| To z07 | 25,572 | 43 / 174 | 25 / 135 | 4 / 61 | 18 / 95 | 26 / 126 | 48 / 4,635 | 15 / 436 | 126 / 708 |
| To z08 | 25,566 | 42 / 182 | 25 / 108 | 4 / 53 | 19 / 115 | 27 / 126 | 48 / 4,083 | 15 / 228 | 123 / 563 |
| To z09 | 25,613 | 43 / 158 | 26 / 133 | 4 / 53 | 17 / 81 | 21 / 102 | 45 / 3,903 | 11 / 227 | 118 / 477 |
| To z10 | 24,689 | 41 / 150 | 25 / 103 | 3 / 44 | 23 / 175 | 32 / 169 | 48 / 4,635 | 18 / 598 | 146 / 744 |
| To z11 | 25,223 | 42 / 170 | 28 / 124 | 4 / 52 | 19 / 97 | 26 / 109 | 49 / 4,458 | 30 / 528 | 142 / 768 |
| To z12 | 25,663 | 43 / 176 | 27 / 157 | 4 / 73 | 52 / 312 | 43 / 179 | 45 / 3,822 | 28 / 496 | 199 / 762 |
| To z13 | 26,202 | 41 / 176 | 24 / 141 | 4 / 53 | 17 / 71 | 21 / 168 | 44 / 3,937 | 13 / 286 | 115 / 614 |
| To z14 | 26,400 | 43 / 174 | 25 / 121 | 4 / 65 | 60 / 341 | 57 / 352 | 50 / 3,972 | 42 / 627 | 206 / 976 |
| To z15 | 24,524 | 44 / 169 | 23 / 141 | 3 / 47 | 23 / 226 | 28 / 155 | 47 / 4,876 | 16 / 455 | 147 / 857 |
| To z16 | 24,923 | 47 / 156 | 25 / 117 | 4 / 63 | 16 / 68 | 23 / 101 | 49 / 3,765 | 13 / 424 | 116 / 730 |
| To z17 | 26,639 | 40 / 159 | 25 / 118 | 3 / 53 | 21 / 262 | 27 / 127 | 48 / 3,904 | 14 / 441 | 143 / 688 |
| To z18 | 25,548 | 41 / 173 | 25 / 127 | 3 / 52 | 22 / 120 | 27 / 122 | 51 / 4,022 | 15 / 245 | 140 / 590 |
| To z19 | 25,427 | 39 / 154 | 26 / 105 | 3 / 54 | 35 / 434 | 29 / 166 | 49 / 4,815 | 15 / 249 | 160 / 665 |
| To z20 | 24,877 | 44 / 152 | 28 / 135 | 4 / 58 | 25 / 89 | 28 / 120 | 47 / 3,807 | 19 / 851 | 141 / 639 |
| To z21 | 26,184 | 41 / 166 | 26 / 167 | 4 / 50 | 30 / 288 | 33 / 175 | 50 / 4,109 | 32 / 531 | 177 / 797 |
| To z22 | 26,382 | 41 / 152 | 25 / 106 | 4 / 59 | 19 / 264 | 24 / 110 | 45 / 3,864 | 14 / 423 | 130 / 708 |
| To z23 | 24,520 | 40 / 178 | 23 / 126 | 3 / 54 | 128 / 691 | 73 / 285 | 46 / 4,083 | 53 / 412 | 282 / 988 |
| To z24 | 23,395 | 32 / 151 | 23 / 123 | 3 / 43 | 180 / 533 | 104 / 308 | 51 / 3,859 | 79 / 471 | 361 / 943 |
| To z25 | 26,261 | 35 / 157 | 26 / 136 | 3 / 65 | 16 / 81 | 20 / 124 | 45 / 4,566 | 11 / 352 | 108 / 623 |
| To z26 | 25,729 | 34 / 169 | 22 / 157 | 4 / 69 | 16 / 100 | 22 / 105 | 49 / 4,688 | 16 / 414 | 110 / 689 |
| To z27 | 25,961 | 36 / 152 | 26 / 111 | 4 / 56 | 15 / 96 | 22 / 100 | 47 / 4,104 | 12 / 427 | 108 / 663 |
| To z28 | 25,648 | 34 / 158 | 27 / 125 | 3 / 62 | 21 / 167 | 29 / 107 | 53 / 4,090 | 13 / 222 | 133 / 504 |
| To z29 | 25,591 | 45 / 174 | 28 / 146 | 5 / 54 | 17 / 98 | 19 / 89 | 51 / 3,937 | 12 / 258 | 121 / 549 |
| To z30 | 26,663 | 54 / 170 | 28 / 152 | 4 / 65 | 25 / 158 | 33 / 160 | 49 / 3,778 | 19 / 364 | 156 / 693 |
| To z31 | 25,550 | 39 / 170 | 22 / 111 | 3 / 50 | 23 / 182 | 38 / 150 | 47 / 3,936 | 31 / 423 | 159 / 761 |
| To z32 | 25,179 | 42 / 180 | 25 / 127 | 3 / 54 | 30 / 257 | 32 / 177 | 44 / 3,822 | 17 / 1,036 | 171 / 1,145 |
| To z33 | 25,616 | 40 / 161 | 26 / 138 | 4 / 50 | 18 / 320 | 24 / 150 | 50 / 4,110 | 13 / 347 | 139 / 676 |
| To z34 | 25,535 | 41 / 161 | 25 / 130 | 4 / 50 | 38 / 190 | 54 / 190 | 47 / 3,661 | 37 / 310 | 184 / 631 |
| To z35 | 24,885 | 46 / 150 | 28 / 152 | 3 / 50 | 18 / 115 | 22 / 98 | 51 / 4,089 | 12 / 361 | 125 / 661 |
| To z36 | 25,898 | 35 / 164 | 25 / 129 | 3 / 63 | 17 / 80 | 20 / 100 | 49 / 4,792 | 11 / 415 | 109 / 757 |
| To z37 | 26,289 | 39 / 154 | 24 / 128 | 3 / 50 | 20 / 138 | 26 / 95 | 47 / 3,709 | 14 / 488 | 126 / 722 |
| To z38 | 26,259 | 42 / 150 | 24 / 167 | 3 / 49 | 16 / 128 | 24 / 131 | 45 / 3,655 | 13 / 258 | 122 / 488 |
| To z39 | 26,021 | 52 / 169 | 26 / 162 | 5 / 56 | 17 / 136 | 19 / 77 | 54 / 4,627 | 11 / 286 | 132 / 523 |
| To z40 | 35,948 | 46 / 169 | 26 / 116 | 4 / 55 | 15 / 65 | 20 / 113 | 48 / 3,839 | 13 / 351 | 120 / 635 |
| The slowest 1% of the timed | 624 | 124 / 235 | 60 / 255 | 23 / 125 | 102 / 2,733 | 102 / 597 | 94 / 6,242 | 489 / 5,590 | 963 / 5,929 |

The machines, up to 157.4 s:

| Role | Cores | Computing, % | Sending UDP, % | Other programs, % | Withheld by the host, % | Idle, % | Disk busy, % | Written, MB/s | Read, MB/s | In, Mbit/s | Out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader | 8 | 20 | 4 | 9 | 20 | 48 | 21 | 55 | 10 | 84 | 195 |
| sink's follower | 8 | 11 to 15 | 0 to 1 | 4 to 5 | 9 to 20 | 63 to 70 | 16 | 51 to 52 | 1 to 4 | 51 to 61 | 1 to 54 |
| sender's leader | 8 | 23 | 5 | 11 | 18 | 44 | 16 | 23 | 3 | 339 | 636 |
| sender's follower | 8 | 7 to 15 | 0 to 2 | 3 to 8 | 7 to 22 | 54 to 83 | 10 to 17 | 25 to 27 | 0 to 3 | 42 to 181 | 235 to 425 |
| receiver's leader | 8 | 3 | 2 | 5 | 0 | 91 | 3 | 5 | 0 | 27 | 97 |
| receiver's follower | 8 | 1 to 3 | 0 | 2 | 2 | 93 to 95 | 2 | 4 to 5 | 0 to 1 | 23 to 46 | 0 to 4 |

The busy threads meanwhile, in % of the time. Of threads alike, this is the busiest:

| Role | Thread | Running | Waiting for a core | On disk | Waiting for work or a pause | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| sink's leader | replica: offsite | 42 | 2 | 1 | 55 | 460 |
| sink's leader | replica: udp | 32 | 3 | 0 | 65 | 1,060 |
| sink's leader | other: tunnel | 31 | 2 | 0 | 67 | 2,040 |
| sink's leader | replica: loop | 20 | 3 | 9 | 68 | 1,370 |
| sink's leader | replica: turns | 24 | 3 | 0 | 73 | 810 |
| sink's leader | replica: rocksdb:low | 24 | 1 | 1 | 74 | 110 |
| sink's leader | replica: decoder | 9 | 2 | 0 | 89 | 110 |
| sink's leader | replica: syncer | 1 | 1 | 6 | 92 | 120 |
| sink's follower | replica: loop | 26 | 2 | 7 | 65 | 960 |
| sink's follower | replica: rocksdb:low | 24 | 1 | 1 | 74 | 100 |
| sink's follower | other: tunnel | 15 | 1 | 0 | 84 | 1,030 |
| sender's leader | replica: udp | 37 | 9 | 0 | 54 | 730 |
| sender's leader | other: tunnel | 41 | 4 | 0 | 55 | 1,280 |
| sender's leader | replica: turns | 33 | 7 | 1 | 59 | 350 |
| sender's leader | replica: loop | 23 | 10 | 1 | 66 | 530 |
| sender's leader | replica: tcp-out | 19 | 11 | 0 | 70 | 650 |
| sender's leader | worker: network | 11 | 4 | 0 | 85 | 190 |
| sender's leader | replica: G1 Conc | 9 | 2 | 0 | 89 | 40 |
| sender's leader | replica: rocksdb:low | 8 | 1 | 1 | 90 | 60 |
| sender's leader | replica: syncer | 2 | 3 | 5 | 90 | 140 |
| sender's leader | replica: background | 3 | 2 | 4 | 91 | 120 |
| sender's follower | other: tunnel | 27 | 3 | 0 | 70 | 930 |
| sender's follower | replica: loop | 20 | 5 | 2 | 73 | 410 |
| sender's follower | replica: udp | 18 | 5 | 0 | 77 | 350 |
| sender's follower | replica: turns | 15 | 4 | 0 | 81 | 170 |
| receiver's leader | replica: loop | 14 | 0 | 2 | 84 | 520 |
| receiver's leader | replica: udp | 16 | 0 | 0 | 84 | 670 |
| receiver's leader | other: tunnel | 15 | 0 | 0 | 85 | 1,560 |

CPU in ns for a byte of state, over the whole time, with payments and other moves:

| Processes | All | UDP | TCP | loop and TLS | state | coding and hashing | steps | log and rows | collector | compiler | other | Bytes written a byte | Collector's pauses, % | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sink's leader (1) | 19.7 | 3.2 | 0.0 | 2.1 | 2.3 | 1.5 | 0.0 | 3.7 | 0.6 | 0.6 | 5.6 | 0.7 | 1.6 | 133 |
| sink's follower (2) | 27 | 2.0 | 0.0 | 4.6 | 2.3 | 3.0 | 0.0 | 7.6 | 0.7 | 3.0 | 3.5 | 1.2 | 0.0 to 1.0 | 61 |
| sender's worker (3) | 6.1 | 0.4 | 0.0 | 3.7 | 0.0 | 0.0 | 1.0 | 0.0 | 0.5 | 0.4 | 0.1 | 0.0 | 0.4 to 0.7 | 120 |
| sender's leader (1) | 19.3 | 3.5 | 1.8 | 2.9 | 3.1 | 1.3 | 0.0 | 2.2 | 2.6 | 1.5 | 0.5 | 0.3 | 0.3 | 31 |
| sender's follower (2) | 20 | 2.9 | 1.5 | 4.0 | 2.4 | 1.4 | 0.0 | 4.3 | 2.5 | 1.0 | 0.1 | 0.5 | 0.4 to 2.6 | 65 |
| receiver's worker (1) | 2.1 | 0.4 | 0.0 | 0.4 | 0.0 | 0.0 | 0.8 | 0.0 | 0.4 | 0.1 | 0.0 | 0.0 | 0.6 | 22 |
| receiver's leader (1) | 4.6 | 1.7 | 0.2 | 1.5 | 0.1 | 0.1 | 0.0 | 0.4 | 0.3 | 0.2 | 0.0 | 0.1 | 0.1 | 12 |
| receiver's follower (2) | 2.5 | 0.1 | 0.0 | 1.2 | 0.0 | 0.1 | 0.0 | 0.6 | 0.3 | 0.2 | 0.0 | 0.1 | 0.1 | 48 |
| All | 101 | 14.3 | 3.5 | 21 | 10.2 | 7.4 | 1.8 | 18.9 | 7.9 | 6.9 | 9.8 | 2.8 |  |  |

In the 10 s before, these processes used 3.4 cores, which would come to 38 ns of that.

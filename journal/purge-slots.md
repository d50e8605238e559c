# A purge slot for each replica

**Problem.** A zone erases states from RocksDB's files by rewriting them every 150 s. Each replica counted that time from its own first start. So replicas that started together purged together, and then no quorum had a quick disk.
In one drill, all 18 replicas compacted within 4 s and wrote about 4 GB. Seals took 322 ms at p99, against 53 and 76 ms before. A million-job drain lasts long enough to meet that at least once.

| Option | Verdict |
| --- | --- |
| Draw each replica's first purge at random | Measured on d0b71365, one quiet fifth each: the share rose from 74 to 79%, stops at p99 fell from 313 to 185 ms, and other moves from 237 to 113 ms. But after a long outage all are due together again, and stay so. Two of three random moments also fall within 10 s in about a third of sites |
| The leader gives out turns | It needs messages, and a replica that is cut off must still purge |
| **A slot on the wall clock, by the replica's rank among the voters** | Chosen. It needs no stored data and no message, and three replicas are 50 s apart however they started |

The site's root key shifts its slots, which spreads the sites of a drill over their one disk.

**Erasure is no later than before.** In its slot a replica first compacts its log, which writes every deletion, unless it has done so in the last 10 s. So a deletion waits about 160 s at most, where the old rule took up to 210.
The old rule stays for a replica that has missed its slot, by a restart or a wrong clock. So replicas can still purge together once, after a long outage of their whole site.

The figures above are the prototype's. This code has not been timed by itself.

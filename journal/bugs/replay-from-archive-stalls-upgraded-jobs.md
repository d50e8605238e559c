# Replays from the archive stall upgraded jobs

**Found by** the tester of the operator's tools (a model). After archiving and a worker's restart, 34 of 2,000 jobs had paid after 100 s.

**Cause.** A step of 0.2.0 has no hash, so a replay compares every one. Each step began its own walk back through the archive, and each hop of each walk unzipped a block of 1,000 payments to keep one. A job of 60 steps read 1,800 blocks, and four jobs filled the limit of 256 walks.

**Fix.** A job has one walk, down to the lowest step wanted. `ArchiveReader` reads blocks in sweeps from newest to oldest, and each read serves every walk that has reached it. Walks are limited by the memory that they fill, so that what they bring is still there when the worker asks again.

A cache of whole blocks was turned down: one zone's jobs span far more blocks than any heap holds.

**Test.** `ArchiveTest.replaysOfEveryStepOfManyJobsShareTheirReadsOfTheArchive`.

**Cost.** At most some hundreds of such jobs resume each second.

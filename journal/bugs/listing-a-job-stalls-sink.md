# Listing a job stalls the sink

**Found by** the tester of payments (a model). One `custody payments JOB`, of a small job among payrolls, stopped payments for 2.7 s and caused two elections.

**Cause.** A page holds 32 payments of any size, and is read whole for one of them. A listing bounded the bytes that it returned, not the 2 GB that it read in one turn of the loop. A worker's replay made the same walk.

**Fix.** A walk along a job's payments counts what it reads, and stops at 4 MiB. What it found stays at hand, so it can be taken up in a later turn. A listing that has anything ends its page there, and otherwise takes turns with other queries. A request with long replays steps aside, and goes on a slice at a time while others are paid.

Ending the page alone would not do: payments link backwards, so even the first of a page can be 64 reads away. Answering a replay with `NOT_YET` would let only two of a thousand through for each try. Smaller pages would change the stored format.

**Tests.** `LongReadsTest`.

**Cost.** Such a listing has more pages. It still reads as much in all.

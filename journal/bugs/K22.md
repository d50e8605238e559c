# K22

**Found by** a reader of the project's own records (a model), in [catching-up.md](../catching-up.md).

**A copy compared from the first row at each attempt.** On a link that broke more often than one comparison takes, it never got past that point.
A comparison is good only while its source watches for writes, and that watch ended with the call. Starting each attempt at another key would not help, since one watch must cover every row.

**Fix.** The source's side of a copy outlives its call by a minute, and keeps the last 16 MiB that it sent. The caller dials again, says how many parts it has, and gets the rest again byte for byte. So the comparison and the fill never see the break, and their rules are unchanged.
A source of 0.3.0 does not know the call, and the copy then begins again as before.

**Tests.** `CopyTest.aComparisonGoesOnFromWhereItsLinkBroke`. As an expected failure it could never have passed, since its differing span held a row bigger than a connection could carry. It now has a small row there.
`aCopyEndsWholeThoughItsLinkKeepsBreakingAndWritesGoOn` checks the rows after breaks in the fill.

**Cost.** Up to 16 MiB of heap for each of a source's four copies. The caller tries a source for 30 s, [unless it is silent and another replica leads](copy-waits-for-a-dead-source.md).

**Longer cuts.** A cut of over 30 s still cost a new comparison. The 30 s now run only while another source could be tried, and the source waits for as long as it can remember what was written: 32 MiB of keys. A new copy may take the place of one that has waited a minute. `CopyCallTest` has the caller's side. No tester has tried this.

**What remains.** A zone waits only 75 s, since rows that were compared may hold states that must be erased. A source that has forgotten writes must compare again. What was fetched is kept.
So a replica never catches up if such cuts come more often than one comparison takes. Ending that needs a feature, **stored hashes of key ranges**, with which a comparison reads only what differs. A source that waits longer only moves the limit, since its memory of writes is bounded.

**A replica drops its data with no check that the copy can finish.** Its entries are safe: it drops only once a majority without it has stored an entry that comes after all of its own, and the copy keeps links to the same files.
The harm was that the drop [closed its gate](slow-copy-turns-one-crash-into-outage.md), [freed no room](copy-fills-disk-with-erased-rows.md) and [hid who the members were](dropped-log-hides-a-return.md), and all three are fixed. Keeping the data would keep erased states without limit.

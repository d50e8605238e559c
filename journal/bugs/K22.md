# K22

**Found by** a reader of the project's own records (a model), in [catching-up.md](../catching-up.md). **One half is open.**

**A copy compares from the first row at each attempt.** On a link that breaks more often than one comparison takes, it never gets past that point. `CopyTest.aComparisonGoesOnFromWhereItsLinkBroke` shows it, and is marked as a known bug.
The cause is that a comparison is good only while its source watches for writes, and that watch ends with the call. Starting each attempt at another key would not help, since one watch must cover every row. A fix must keep the source's side of the copy alive across calls, and send again the answers that were lost. It has not been tried.

**A replica drops its data with no check that the copy can finish.** That loses nothing: it drops only once a majority without it has stored an entry that comes after all of its own, and the copy keeps links to the same files.
The harm was that the drop [closed its gate](slow-copy-turns-one-crash-into-outage.md) and [freed no room](copy-fills-disk-with-erased-rows.md), and both are fixed. Keeping the data would keep erased states without limit.

# Leads about replicas and storage

Testers (models) noted these from reading. "Shown" means that the test failed before the fix.

| Lead | Result | Test |
| --- | --- | --- |
| On a short disk the drop comes at once, so [one crash stops a site](slow-copy-turns-one-crash-into-outage.md) with no slow copy | Both causes of a drop take one path, which keeps the floor. It was not run on processes | `CopyTest.aReplicaThatIsShortOfRoomDropsItsOwnDataAndGoesOn`, `StandingTest.aReplicaThatDropsItsDataNeedsNoAnswerFromADeadOne` |
| [A copy fills the disk](copy-fills-disk-with-erased-rows.md) even with the free space that the manual asks for | Not so now. On processes, 1.6 GiB of states were all replaced with 1.1 GiB free, and the replica caught up in 22 s with no exit (one run) | |
| A sink's copy at its design load never ends, since each written row is read singly | Not so. In one process, with no network and a warm page cache, a copy of 2 million rows ended in 5.6 s while 33,000 random ones were written each second | |
| One round of a comparison reads 1 GiB of big rows, and outlasts the caller's 30 s | Shown, as to its size. A round now ends at 32 MiB, and a call that times out [is resumed](K22.md) | `CopySimulationTest.bigRowsMakeForFewerSpansInARound` |
| A copy that is short of room compacts itself at each attempt, and a compaction of over a minute outlasts the source's patience | Right by reading, and not run, since it takes gigabytes. It now compacts once in each start | |
| The hash of a job's first state is unsalted, and outlives the state | True, and no fix is possible. The first zone must say for ever whether a create has the same state, so whatever it keeps is a test of guesses. [The page on security](../../docs/security.md) now says so | |
| Restarts put off an erasure, since each draws a new wait of up to a minute | Shown. A zone's replica now has an extra round once it has applied the log that it started with | `StorageTest.restartsPutOffNoErasure` |
| Eight HTTP calls for records, at a zone that cannot sign, hold up every listing for 150 s | Shown. Those calls have eight turns of their own | `HttpFrontTest.callsThatWaitForSignaturesHoldUpNoOtherListing` |
| A change of members that fails between two looks at its future is acknowledged | [Already fixed](removed-newcomer-stays-a-member.md) | |

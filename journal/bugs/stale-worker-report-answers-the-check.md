# A worker's old report answers the sink's check

**Found by** reading the journal.

**How it showed.** In the simulator, a worker's link to its zone took 8 s. A report from before the restore counted as its answer, and the restored sink resumed.

**Cause.** The zone counted any inventory that arrived after the inquiry.

**Fix.** It sends each worker an order after the inquiry, which may be empty, and counts only an inventory that has obeyed it. Workers need no change.

**Test.** `RestoredSinkTest.aWorkersReportFromBeforeTheRestoreIsNotItsAnswer` fails without the fix.

**Cost.** A cold start takes a round trip more. A worker that reports but never obeys keeps its zone from answering.

**The tester of the fix.** No tester has tried it yet.

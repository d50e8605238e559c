# runbook-test-finds-no-false-branch

**Found by** a full run of the tests. The fault was the test's.

**How it showed.** `RunbookIT.aJobIsDisputed` failed once, since `lineage show` printed no false branch.

**Cause.** The sink's confirmation of a record waits up to a second for an entry to ride in. The test made three loans in an order that `Map.of` varies from run to run, and then killed the zone to copy its disks.
When the loan to be forked came last, the copy lacked its confirmation. Restored, the zone asked the sink again, heard that the chain had gone on, and disputed the job at once. So it sealed no second branch, which is the safer outcome.

**Fix.** The test waits until the zone has logged every confirmation. It now does so after it has ended the worker, so that no record can follow, and always makes that loan last.

**Test.** The first fix was made from reading alone. A second reader (a model) put that loan last and took the wait out, and the one run failed with the same output as the first failure.

**What is left.** Some of its commands must wait out their timeouts, so those are short, from 3 to 10 s. A machine that stalls for as long fails the test.

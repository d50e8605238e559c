# down-test-counts-a-replica-that-has-ended

**Found by** CI. It is a flaw in a test, and not in the product.

**How it showed.** `DownIT.stopsAndErasesAHomeThatWasRenamedAndIsNamedThroughALink` expects "Stopped 7 processes", and once read 6. It had passed in every earlier run.

**Cause.** The test renames the home of a running cluster. A replica that next has to make a file cannot, and ends, as it should. In three clusters that we renamed by hand, the first replica ended 1, 9 and 12 s later, each on its log or its vote. The test won only because `down` usually starts sooner.

**Fix.** The test pauses the seven processes before it renames their home. It still requires all seven to be found and stopped.

**Test.** With a sleep of 45 s after the rename, the old test fails and the new one passes. A second reader (a model) found it as strict. No other test moves the data of a replica that runs.

# Leads about standbys

Testers (models) had no time for these. Each was tried in a test.

| Lead | Result | Test |
| --- | --- | --- |
| A shard passes over an old record if its keeper lacks the writer's roster | Real. The shard now checks it by its own roster too. If neither has the roster, nobody could verify the record, and waiting would not help | `OldRecordsOfStrangersTest` |
| A `standby` row of `lineage visits` ends though the standby is down, and still has the copy | Real. The row has no end while the standby does not answer. Once it is back, nothing records when it erased the copy, so the row ends as before | `NoWithoutProofTest.aStandbyThatIsDown…` |
| A slow clock at `standby clear` hides the end of a standby's period | Already fixed, by the sink's date on each note | `NoWithoutProofTest.norDoesOneThatWasSlow…` |
| A repeated create of a job that has moved says "not known to be protected" | Real. Only a caller who insists on the copy is told so now | `StandbyCopiesTest.aRepeatedCreate…` |

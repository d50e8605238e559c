# Changed tests: files, drains' lists and workers

| Test | Old claim | New claim |
| --- | --- | --- |
| `RowFileTest.aFileThatIsCutInsideAnIgnoredCellIsRefused` | A last row with no line break is refused | Removed. Such a file is ordinary, and `readsAFileAsItWasSaved` requires that it is read |
| `RowFileTest.aFileThatIsCutInsideARowIsRefused` | Every cut inside the last row is refused | Every cut that leaves too few cells or an open quote is refused. The others leave a valid file. This is weaker, on purpose |
| `DrainAnswersTest.butASearchCannotTell…` | A known bug: the list has a job too many | The list has that job, and every job in it is marked uncertain. An exact list has no mark |
| `ZoneReportsTest.anInventoryOfTheLongestNamesStillFitsInAMessage` | A stream opens with a list that fits in a message, failed jobs first | The same list, once a leader that takes no pages asks for it |

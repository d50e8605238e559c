# Changed tests: files, drains' lists and workers

| Test | Old claim | New claim |
| --- | --- | --- |
| `RowFileTest.aFileThatIsCutInsideAnIgnoredCellIsRefused` | A last row with no line break is refused | Removed. Such a file is ordinary, and `readsAFileAsItWasSaved` requires that it is read |
| `RowFileTest.aFileThatIsCutInsideARowIsRefused` | Every cut inside the last row is refused | Every cut that leaves too few cells or an open quote is refused. The others leave a valid file. This is weaker, on purpose |
| `DrainAnswersTest.butASearchCannotTell…` | A known bug: the list has a job too many | The list has that job, and every job in it is marked uncertain. An exact list has no mark |
| `ZoneReportsTest.anInventoryOfTheLongestNamesStillFitsInAMessage` | A stream opens with a list that fits in a message, failed jobs first | The same list, once a leader that takes no pages asks for it |
| The script `held-payrolls-stop-a-zones-own-jobs` | A sink that starts cold holds back only one zone's jobs, which the script uses to hold the payrolls | The sink no longer holds back part of its work, so that set-up never ends. A copy holds the payrolls by cutting both zones' replicas off from the sink, and judges them the same. On 0.3.1 the job beside them paid 0 steps in 45 s, and now it pays 45 |

A second reader (a model) checked this list against the diff from 0.3.1, and found no changed test missing from it. Two replacements were looser than they had to be, and are mended:

- `aFileThatIsCutInsideARowIsRefused` tried five cuts where it had tried every one. It tries every one again, and says which are read. Those include a cut between two doubled quotes, so a quoted state can be cut unseen too.
- `DrainAnswersTest` counted the listed jobs. It now names them.

# Tests changed for the safe default

No limit or timing was changed. [The rules](../what-a-log-proves.md) changed these set-ups.

| Test | Change | Why |
| --- | --- | --- |
| `PayingSink`, `SinkLeaderTest`, `SinkTerm`, `OnlyMember`, `TestSink`, `Custody.serve`, `SinkBenchmark` | A sink with no log has `offsite=none` | It would serve nothing otherwise. `GateTest` and the seeds cover a sink with no setting |
| `TestSink` | Its first leader on empty rows has both zones excused | Such a shard now asks its zones, and these are only notaries |
| `Calls.answerInquiry` | Its probe tells the zone's time, as a real zone's does | A shard that has lost count [asks its zones](../lost-count.md), and two cases of `PostgresFaultTest` waited for that |
| The outside check | Its sink has a real log | The manual deploys it so |
| `DirectoryStorageTest.theLastFileIsFound…` | `initialize` beside old files throws, where it returned false. The test also requires that no header is made | The error now says what to move |
| `UpgradeIT` | Finalizing gives format 6 | That is this release's |
| `GateTest` | Its shard has format 6 | Its set-up had erased the format, which then read as 4 |
| The seeds | They also replace logs, spoil files, hang the storage, wipe a shard and restore one with no setting. A log must now rebuild if it has any file, and not only if it has a backup | New faults move every seed's dice. Seed 377 then failed with `TRUE_DATES`, a fault of the clocks. It passed with the same dice once that was fixed |

## Later changes, which still need a second reader

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `ShipperTest.norDoesItListWhile…` | It is no longer expected to fail. It follows `next` to the list's last page, and also asks for a head | A page that has a `next` claims no end. It failed in this form before the fix |
| `SharedArchiveTest.norIsTheFirstFile…` | Replaced by `ArchiveTest.norIsTheFirstFile…`, in which the storage was mounted when the shard first served | **It asks for less.** The old one required that no empty directory ever take a first file, which [would break released set-ups](../bugs/archive-dir-not-mounted.md) |
| `JoinedSimulationTest` | Half of its seeds have an off-site log, with faults. True disks are vouched for. It runs 80 seeds, and not 40 | As many seeds as before have no log. With one, both zones are held to starve a check |
| `TwoHistoriesTest.norIfItWasAway…` and `noFalseEntryPasses…` | The false replica may now exit, if its terms are the earlier ones | The leader must still keep its term, and the group its true history. The false log must now be left whole too |
| The seeds' `SinkRestores` | Some restores leave one process running. A restore beside an empty log is also played if a zone knows better | More restores are played, under the same checks |

## The archive's label and lost files

These need a second reader too.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `ArchiveTest.aCrashLeavesNoSpareFile…` and `nothingIsFreedThatTheDatabaseLost…` | They look at the archive's files without its label | A label is now written before the first file. They still crash, or lose the database, just as that file appears |
| `SharedArchiveTest.anArchiveThatHasItsOwnDirectory…` | Its third replica has the archive too | Every replica must now read a label. The assertions are the same |
| `ArchiveIT.aShardThatHasLostAFile…` | The run that reports the loss and goes on to the second shard has no `--accept-lost-files`, and nothing old enough to archive | With the option the loss is no longer reported. The run must say the same, and three more check the option |
| `PayingSink` | A follower that names a log does not also say "none" | No real replica says both. Its `ledger` already had this rule |

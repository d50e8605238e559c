# Tests changed with the formats

| Test | Old claim | New claim |
| --- | --- | --- |
| `LeapsTest.fromTheFirstNoteOnEntriesStateAFormatThatTheOldBuildRefuses` | A shard's entries state 3 until its first note, and then the newest format | Removed with that rule. `FormatTest` says that entries state the logged format, which only `finalize` raises |
| `ContainmentTest.norForADisputeFromBeforeTheUpgrade` | A zone switches format 4 on by itself, and then resolves an older dispute | The zone starts with format 3 and is finalized. The rest is unchanged |
| `WorkforceTest` | Any entry states format 3 | The entries of a zone of format 3 do |
| `RollCallTest.aFormatIsCommonOnlyWhileEveryReplicaSaysSo` | A zone's format is common only while every replica names it | The roll call no longer decides formats. `RollingUpgradeIT` says that a leader refuses `Finalize` while one replica is down or old, and names it |
| `DiskTest.dataOf030TakesANewerFormat…` | Claimed data has a version above 3, and a newer version is refused | Split in two. Claimed data has exactly 4. A raised format survives later saves, and a release that reads only 4 refuses it |
| `ProtocolTest.aReplicaEndsAStreamThatAnOldOneAccepts` | A replica ends its own stream to a replica of 0.2.0 | Removed with the code. Every site of 0.2.0 is stopped before an upgrade. Streams from it are still refused, and tested |
| `StandingTest.aCondemnedReplicaFollowsALeaderOfAReleaseThatDoesNotSayWhetherItIs` | A halted shard's replica follows a leader of 0.3.0 | Removed with the code, since 0.3.0 cannot run beside this release |
| `KilledChangesTest`, three tests with an old leader | Keys are chosen safely under a leader of 0.3.0, which lists no rosters | Two are removed with the code. The third replaces a replica in the same story, under a present leader |
| `OldDataTest`, fixture `0.3.1.zip` | It was recorded before that release's final data format | Recorded again from b6e5f822, with the same script and the same assertions |
| `UpgradeIT` | A killed cluster of 0.2.0 opens whole | The same, and it is finalized half way through the checks |

A second reader (a model) compared this list with the names and assertions that changed in these tests since b6e5f822, and found none weaker or missing. The reader did not check the fixture.

# Leads about write-offs and evidence

The testers of 0.3.0 (models) left these untried. This is where each ended.

| Tester | Lead | End | Test |
| --- | --- | --- | --- |
| Evidence, 2 | A write-off undoes a revocation that the sink had not heard | [Fixed](unsigned-site-file-writes-off-running-zone.md) | `FederationsTest.aWriteOffIsRepeatedWithAnyVersionAndUndoesNoRevocation` |
| Evidence, 3 | A lost zone's keys cannot be revoked | [Fixed](unsigned-site-file-writes-off-running-zone.md) | `FederationsTest.theRootKeyAloneRevokesTheKeysOfAZoneThatIsWrittenOff`, `RunbookIT.aJobIsDisputed` |
| Evidence, 4 | An auditor's made-up mark makes the sink page | [Fixed](halted-sink-names-wrong-holder.md) | `MarkDeskTest.aMarkThatAReaderMakesUpAlarmsNobodyElse` |
| Evidence, 5 | Huge descriptions break `GetSink` | [Fixed](unsigned-site-file-writes-off-running-zone.md) | `TrustTest.noCallerBringsBackARemovedReplicasNumberOrADescriptionTooBigToList` |
| Evidence, 6 | A job that is being created is "unknown" | [Fixed](halted-sink-names-wrong-holder.md) | `AuditorTest.aJobThatIsStillBeingCreatedIsNotUnknown` |
| Operator, 1 | A worker ignores its restored zone | [Real, and not changed](worker-ignores-restored-zone.md). `status` fails, and nothing is paid wrongly | None |
| Operator, 2 | A write-off's list lacks the Seals of a zone that cannot sign | [Fixed with its parent](write-off-list-lacks-admitted-jobs.md) | `OtherZonesTest.theListIsWholeOnlyOnceTheSinkHasEveryRecord`, and `WriteOffTest.andSoDoesOneThatReachesTheSinkButCannotSign`, which came after the fix |
| Operator, 6 | A refused change has already changed `site.json` | [Fixed](replica-number-reused-after-root-restore.md) | `FederationsTest.noChangeStartsFromAnOldDescription` |
| Operator, 7 | An interrupted `up` leaves a home that nothing will touch | [Fixed](down-stops-nothing-through-a-symlink.md) | `DownIT.erasesWhatAnInterruptedUpLeft` |
| Public, 1 and 2 | An old authority or key passes for the newest | [Fixed](local-digits-overwrite-signing-key.md) | `LocalDigitsTest` |

Readers of the fixes (models) left four more.

| Lead | End |
| --- | --- |
| A write-off is decided before the sink has named its witnesses | [Fixed](write-off-before-the-witnesses.md) |
| `job list` shows one branch of a disputed job | [Fixed](job-list-shows-one-branch.md) |
| The ended epochs that 0.3.0 logged are now believed | [Fixed](displaced-seal-hears-done.md#the-same-mistake-elsewhere) |
| `SiteChange.requireCurrent` needs the site's leader, and so may block a cure | Not real, by reading. Each of the five commands that call it must also have that leader store its change. The cures for a site with no leader (`replica vouch`, `add` and `readdress`, `keys renew-tls` and `add-signing`) do not call it |

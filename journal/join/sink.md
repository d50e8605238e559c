# Joining the sink's state, leader and server

"Main" is 0.4.1, and "the branch" is the unreleased line with takeovers and recovery. Labels such as S2 are those of a reading of both before the join.

## Choices

| Problem | Options | Chosen, and why | Test |
| --- | --- | --- | --- |
| Clocks, the cold-start gate, write-offs | Either line's | Main's, with the branch's recovery added to the gate. Main's has every fix of the branch's | Main's |
| Two classes judged an advance's records | Keep both, or one rule | `OfferedRecords` gives each bundle a weight, and asks `OfferedRosters` about keys. Up to format 6 it decides as 0.4.1 does | `RetiredKeysTest`, `RotationTest` |
| A stream's flood in the loop's queue | Main's `OneAtATime`, or the branch's slices of 1 ms for clients | Main's, which covers every caller. Its cost to a client's flood is not measured | `OneAtATimeTest` |
| Both lines used the letters B and K | | The branch's moved to P and J. `Tables` has every letter | `TablesTest` |
| The branch changed what old formats store | | Versions and inputs in a logged write, Takeovers in a bundle and the outbox's count of records wait for format 7. A halted shard's stored reason keeps its words | `Format6Test`, `FinalizeTest`, `OldFormatSimulationTest` |

The guard against a restored leader of 0.3.1 (`UnbegunLog`) stays, since replicas of that release can still connect to their siblings.

## Findings

**Retired keys (S4).** The branch took any verdict under retired keys, which lets a thief decide a move. Main took almost none, which strands a recovered zone's forgotten records.
Main's rule holds for sound zones. From format 7, an unrevoked old roster also counts for a zone that is declared lost, or that says that it is being recovered. A second zone must rely on the record.
The shard believes that statement only on the zone's own connection, and with the roster that it has adopted. It is not signed: a roster is public, so a thief who also has a replica's unrevoked TLS key can make it.
Zones first said it as soon as they were restored. Main's `RotationTest` then failed, and a thief can make a zone believe in a restore. So they say it only once an operator has begun the recovery. `LastCopiesTest` has the sink's half.

**A step after one in doubt (S2).** See [its account](../bugs/step-after-one-in-doubt-pays-early.md). Logging the offset with each report was turned down: that offset is unknown while the new machines are still finding the time, and imported steps have no report.

**Two meanings of a known mark (S3).** The lenient method is now `isInHistoryOrRecoverable`, and only zones' and workers' marks pass through it.

**A write-off after a recovery (S9).** An excused zone could say that it had caught up before it had brought its lost records, and a job that had reached it was then stranded. The write-off now waits for it. Waiting for the stage `DONE` was turned down, since a record that follows one of the lost zone's is never judged until the write-off is final. Test: `RecoveredSinkTest.aWriteOffWaitsFor…`.

**New reads of a superseded copy (S13).** Confirmations and the list of steps in doubt wait for the off-site log. Records and states' hashes need a witness, as heads do. Each checks the gate again after its wait. Tests: `ShipperTest.norDoesItTell…` and `norDoesItConfirm…`.

**The leader's city (S14).** It has its own field, so `equipment` keeps the scale of 0.4.1. Test: `IllLeaderTest.theLeadersCity…`. Two builds were not run together for it.

**Smaller ones.** An order to take over waits for a barrier (`StaleReadsTest`). An instruction's time goes by the shard's own offset (`InstructionsTest`).

**Two losses with an older copy of the log.** A recovery now signs again [the records that it builds on](../bugs/forgotten-record-is-lost-with-the-sink.md), and a zone [remembers each of its recoveries](../bugs/recovery-skips-a-restored-zones-records.md). Letting a zone go back to the sink's older head was turned down, since its epochs would then fall.

## Wrong guesses

- I took it that only the branch gave a mark to a declared loss, and put that behind format 7. 0.4.1 gives one too. `OldFormatSimulationTest` showed it.

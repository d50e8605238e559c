# Mending what testers found in the zones

| Finding | What we did | Test |
| --- | --- | --- |
| [An undo ends a recovered zone's leaders](../bugs/undo-kills-a-recovered-zone.md) | Fixed | `RecoveredZoneTest.aDrainIntoIt…` |
| [A write-off strands a protected job during a cut](../bugs/write-off-outruns-a-late-receiver.md) | Fixed, but not for [an unfinalized receiver](../bugs/unfinalized-receiver-blocks-a-takeover.md) | `TakeoverTest.aWriteOffWaitsUntil…` |
| A drain does not count a move that was admitted before its receiver was taken over | A sender whose job is still sealed reads the record after its Seal, as it does for a silent receiver. It used to go by the Takeover's epoch alone | `TakeoverTest.aDrainCountsAMove…` |
| A second `drain undo` exits with 0 while its jobs are sealed | A dry run shows the undo that is under way, and the command follows it. A job that is sealed towards home counts as away until that zone has it | `MaintenanceTest.aDryRunShows…`, for the zone's half |
| [Retired keys and a TLS key forge records](../bugs/tls-key-claims-a-recovery.md) | They now need a second zone. The claim of a recovery is still unsigned | `RetiredKeysTest` |
| "Revoked keys never count" | The manual now excepts the adopted roster, which `Trust.certifies` takes as in 0.4.1 | None |
| Seed 9100231 ended a shard in `GetTakenRecords` | The simulator's store let a late query see new rows beside held-back old ones. A replica's store reads a snapshot | `StoreTest.aSharedView…` |
| [A late retirement](../bugs/late-retire-outlives-its-caller.md) | Open | `FinalAnswersTest` |

## Two leads

**A write-off becomes final while only the sender has the lost zone's Admit.** With a standby that stranded the job, and the fix above covers it (`orASenderOfAnAdmit…`).
With none it changes no list. A Seal to the lost zone and an Admit by it both strand the job, at the same last step, and the sender keeps the Admit.

**After `zone recover`, a repeated move that the zone forgot may move the job again.** The [promises](../../docs/promises.md#after-a-zone-is-restored) allow that: "a request that the zone has forgotten may hear a new outcome". A repeat of the same call cannot do it, since it names its epoch and the job has gone past that. A command that is run again can, since it asks the zones at which epoch its id was used. We only read this.

# A rebuild voided the records of a fast clock

**Found by** the tester of the operator's tools (a model).

**How it showed.** A zone's clock was a day ahead while five jobs were created. The zone was destroyed, taken over and rebuilt within that day. Those lineages, and exports that had verified, then failed for good.

**Cause.** New keys retire the old ones as of the zone's latest date. A rebuilt or restored zone has forgotten its latest records, so the old keys certified nothing of that day.

**Fix** (format 8). Each shard notes the latest date of each zone's records, and tells the zone in its probes. The old keys end no sooner than that. The other way was to let the sink vouch for such records, as for revoked keys. That would also mend past cases, but it changes what every verifier accepts.

**Cost.** One look-up in a small map for each record that a shard takes.

**What is left.** It does not cover a record that the shard took before format 8 and that is still dated in the future, or keys that are forced before the zone has heard the sink.

**Test.** `RecoveredZoneTest.itsRecoveryAndItsOldKeysEndAfterEveryRecordThatItHasForgotten`.

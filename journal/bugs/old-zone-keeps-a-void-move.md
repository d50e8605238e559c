# A zone below format 7 keeps a move that a takeover voided

Found by a tester, with real processes. It occurred only while some zone is not finalized, or still runs 0.4.1.

**How it showed.** z01 was cut off from the sink together with z03, which ran 0.4.1, and drained its jobs there. A standby then took those jobs over, which voided the moves.

- `lineage departures z03` said "admitted" of a move that the Takeover had voided.
- z03 kept the void copies as disputed, so `audit` failed.

**Cause.** `Departures.scan` looked for Takeovers only if the zone was at format 7, though it is the sink that has them. A zone below format 7 knows nothing of Takeovers, and sees only that the sink has another branch.

**First fix.** `departures` now also looks if a shard says that it is at format 7 (`NoWithoutProofTest.norIsItInAZoneThatIsNotFinalized`). If no shard answers, it still went by the zone's own records, as 0.4.1 did. The disputed copies remained.

**Fix.** No zone [names standbys until every zone is finalized](../every-zone-finalized.md), so there is no Takeover beside such a zone.

# audit-passes-zone-that-lost-records

**Found by** the tester of keys and evidence (a model).

**How it showed.** A zone that was restored between two looks at its tree had lost 40 confirmed records. The audit passed, and its lineages were "Verified".

**Cause.** When a zone that answered did not give its record, the audit took a peer's copy, and forgot that it had had to.

**Fix.** `Trail` remembers each record that came only as a copy. If its writer answers and still does not give it, the lineage is broken, and the writer is named.

**Test.** `AuditIT.peersCopiesDoNotHideThatItsWriterHasLostARecord`.

**Cost.** A page with such a record takes the whole timeout, as before, since a new leader may serve a record late.

**Not changed.** `departures` reads only the zone's own tree, so it cannot list what the zone has lost. Peers still keep a checkpoint only every 30 s, so only the audit finds a loss that fits between two.

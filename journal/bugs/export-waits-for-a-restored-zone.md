# An export waits for records that a restored zone has lost

**Found by** a trial on real processes with 40,000 jobs. A zone came back from an old backup after a takeover. Exports of 8,000 jobs, which had taken under 25 s, then did not end in 150 s.

**Cause.** A new leader may be slow to serve a record, so an auditor asks each zone again until its timeout. It did so for every page, even when the sink had already made each chain whole. Only an audit needs to know whether the writer still has a record.

**Fix.** A lineage waits only while its chain has a gap.

**Test.** `AuditIT.peersCopiesDoNotHideThatItsWriterHasLostARecord`, whose auditor would now wait for a day. The failure was seen in the trial. The test was not run against the old code.

**What remains.** An audit of such a zone still waits on every page. It took 123 s in that trial, and failed as it should.

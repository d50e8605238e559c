# A read-only log uses up the handovers

**Found by** a tester (a model). The log's share was read-only on every machine for 75 s, and was then mended on both followers. Readers got nothing for 246 s more.

**Cause.** A follower's probe only read the header. So each follower looked better than its leader, and was offered the lead, which happens once in five minutes.

**Fix.** The probe also creates and deletes a file.

**Test.** `OffsiteLocationTest.aProbeFailsWhereTheLogCanBeReadButNotWritten`.

# `lineage departures` missed a takeover by an unlisted zone

**Found by** the tester of the operator's tools (a model).

**How it showed.** An auditor's federation file was from before z02 joined. z02 took over z01's jobs. `lineage departures z01` said that nothing had left, with exit code 0.

**Cause.** Records of an unknown zone are skipped, which makes the lineage incomplete. `Departures` read the records that were left, and never asked whether they were all.

**Fix.** A job's epoch says how often it was taken over. If an unverified lineage has fewer Takeovers than that, the command lists what it has, and then exits with 3. Failing on every incomplete lineage would be simpler, but a job whose early records are lost for good would then fail every such question. It costs nothing.

**Test.** `NoWithoutProofTest.aTakeoverByAZoneThatTheFederationFileLacksIsNotPassedOver`.

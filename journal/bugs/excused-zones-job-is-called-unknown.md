# An excused zone's job is called unknown

**Found by** the tester of lost zones (a model).

**How it showed.** A job was created while the off-site log was away. The sink was recovered without its zone, which was only down. `job show` said "there is no job: check the id, or create it", and the job paid on once the zone was back.

**Cause.** The shard's lack of a row was taken for "no", though an excused zone had yet to report.

**Fix.** `GetHeads` names such zones in `may_be_in`, for each job with no head. The client, `payments` and the lineages then exit with 3 and name them.

**Test.** `RecoveredSinkTest.aJobThatTheSinkLacksMayBeInAnExcusedZoneUntilThatReturns`, and `UnknownAnswersTest`.

**Cost.** A mistyped id gives 3 and not 2, until the zone is back or declared lost.

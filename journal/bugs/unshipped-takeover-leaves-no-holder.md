# unshipped-takeover-leaves-no-holder

**Found by** reading, and then shown in the simulator. No release had it.

**How it showed.** The sink took a Takeover while its off-site log was out of reach. The absent zone came back, learned of the Takeover and let go of the job. The sink was then destroyed and recovered. It heard the zone and ended the absence, so it refused the standby's repeat. No zone ran the job.

**Cause.** Only the writer of a Takeover waited for it to be shipped. Other zones heard of it at once, by looking the job up or from the refusal of a record.

**Fix.** No zone hears of a Takeover until it is shipped. A lookup that names one waits. The answer about a record says `BEHIND`, so that the other records in that call need not wait. The log's end now has the number of records, and a job's row has its head's number, so a new leader knows which Takeovers are unshipped.

| Also considered | Why not |
| --- | --- |
| Let the recovered sink take the Takeover after the absence has ended | It cannot tell that one from a Takeover that was refused, or from one that never arrived |
| Let the old holder start the job again from the copy that it keeps | It needs a new way to open an epoch, and its callers have already heard "taken over" |

**Test.** Both cases of `RecoveredSinkTest.aZoneKeepsAJobWhoseTakeoverIsLostWithTheSink` failed before the fix.

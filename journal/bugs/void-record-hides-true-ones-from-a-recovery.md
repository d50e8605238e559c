# void-record-hides-true-ones-from-a-recovery

**Found by** the first seeds in which takeovers and recoveries met: 9 of 6,000. No release had it.

**How it showed.** A job was taken over, and then moved. The sink was destroyed before it shipped that move. The recovered sink never got the Admit, so the job never paid again. In other seeds a Retire was lost in this way, and the job's copies were never erased.

**Cause.** The zone also had a void record of the job, such as its Abort of a move by the former holder. It offered all of the job's records in one call. The sink stops at the first that it refuses, and the zone took that refusal for an answer about them all.

**Fix.** After such a refusal, the zone offers the records from after the Takeover again, without the void ones.

**Test.** `RecoveredSinkTest.aRecordThatATakeoverMadeVoidDoesNotHideTheZonesTrueOnes` failed before the fix.

**That fix was too narrow.** In seed 4015382 the refused record was a restored zone's second verdict, and it hid the Reassign of that zone's recovery. The rule no longer mentions takeovers. The zone drops the refused record and those that descend from it, and offers the rest again. `aSecondVerdictDoesNotHideTheRecordsThatItsZoneWroteOnceRecovered` failed before.

**A limit that the test's first draft met.** If the forgotten Admit had not been shipped either, it exists nowhere once the sink is lost. The recovered sink then takes the second verdict. No money moves twice, but [the job may need an operator](forgotten-record-is-lost-with-the-sink.md).

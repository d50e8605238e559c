# import-converts-a-state-twice

**Found by** the tester of recoveries (a model), by reading and then on real processes. No release had it.

**How it showed.** Three jobs were upgraded after the off-site log was copied. The conversion added 100,000 to a total. The sink was then recovered from the copy, with `--import-database`. Two jobs failed. The third had been paused and moved, so it replayed nothing, and it paid on from a total above 200,000.

**Cause.** The copy lacked the new version's first step. The sink fixed it again, after the imported payments.

**Fix.** The database has each payment's epoch. So the version begins with the first imported payment since the upgrade's Reassign.

If all of the version's payments are in doubt, the sink cannot tell where it began. It now fails that job, and does not guess (`aJobFailsIfItsVersionBeganInStepsThatTheDatabaseLacksToo`). That also fails a job which is upgraded after the import, before it has paid again. To save these jobs, workers and zones would have to report versions with their steps.

**Test.** Both cases of `ImportedPaymentsTest.aVersionKeepsItsFirstStepSoNoStateIsConvertedTwice` failed before the fix.

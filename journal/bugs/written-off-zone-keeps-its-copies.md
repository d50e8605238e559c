# written-off-zone-keeps-its-copies

**Found by** the random simulator, soon after standby copies were added. No release had it.

**How it showed.** A standby kept the copy of a stranded job for ever.

**Cause.** The sweep passes over each copy that its holder says is in use. The holder had been written off, but it still ran and still said so.

**Fix.** A zone asks no written-off zone for a report. It also erases the copy of a job whose Create was lost with such a zone.

Seeds 70148 and 71120 were later reported with a needless copy, on branches that lacked this fix. At 6a14fd7a both pass. With the fix taken out of that commit, both fail as reported, for the same zone and job. So they show no second cause.

**Test.** `WriteOffTest.aWrittenOffZoneThatStillRunsCannotKeepItsCopiesFromBeingErased`. No test has the lost Create.

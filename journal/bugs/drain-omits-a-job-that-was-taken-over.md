# A drain omits a job that was taken over

**Found by** [the check of release 0.4.0](../promises/release-0.4.0.md), in both of its large trials. Three drains omitted six jobs.

**How it showed.** A drain sealed a job to z01, which admitted it and was cut off before the sender heard so. The sender, as z01's standby, took the job over. The drain ended, and had neither counted nor named it.

**Cause.** The job came back as a new arrival, and a drain takes only jobs that were there when it began.

**Fix.** The entry that opens the Takeover names the job for each drain whose move it ends. Keeping the old arrival would have let the drain send it again, but a late acknowledgement of the old stay's copy would then have counted.

**Test.** `TakeoverTest.aDrainNamesAJobThatItsZoneTakesOverFromTheReceiver` failed before the fix.

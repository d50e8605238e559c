# write-off-lists-finished-jobs

**Found by** the tester of operators' procedures (a model).

**How it showed.** A job that paid its final step after its zone was lost was listed like one that still owed.

**Cause.** The list ignored `finished`. A lost zone's workers keep paying, and the zone is not there to retire what ends.

**Fix.** Finished jobs are left out. The list also gains `next_due`, which making a job again needs. It is blank if the last step set no due time.

**Test.** `RunbookIT.twoZonesAreLostForGood`, in which a loan ends during the wait. With the fix taken out, it failed with that loan on the list.

**Cost.** The list has one more column.

# drain-list-omits-a-new-zone

**Found by** the tester of the fixes to answers and workers (a model), as it tried the fix of [transfers-omits-a-new-zone](transfers-omits-a-new-zone.md).

**How it showed.** With a federation file from before z02 joined, `drain list` said "No drains" and exited with 0, while z02 was being drained.

**Cause.** That fix had yet to reach `drain list`, and the search for a drain by its id.

**Fix.** Both use `Sites.eachZone`.

**Test.** `JobsIT.aListIsIncompleteIfTheFileLacksAJobsZone`. Its line for `drain list` was written after the fix, so only the script was seen to fail.

**Cost.** One more call to each zone. No tester has tried this second fix.

# abort-from-names-no-epoch

**Found by** a second reader (a model), by reading.

**How it showed.** `custody abort JOB --from ZONE` sent a call with no epoch. A copy that the network held back could end a later move of the job, after it had left that zone and come back.

**Cause.** The command learnt the epoch only when it had to look for the job, so [the fix for late copies](late-retire-outlives-its-refused-rerun.md) missed this form.

**Fix.** It asks the named zone for the job, and sends that epoch. To a zone that has never had the job it sends no abort. Both forms now make the same call, so either fences the other's late copy.

**Tests.** Both tests of `AbortCommandTest` failed before the fix.

**Cost.** One more round trip to the zone.

**What stays.** A call that timed out and is never repeated may still act at its own epoch. The command has then exited with 3, which says that the outcome is unknown.

No tester has tried the fix yet.

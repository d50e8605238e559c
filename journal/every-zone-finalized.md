# Standbys, pauses and versions wait for every zone

## The problem

Sites are finalized one by one, and each feature asked only for its own zone and the sink. But jobs move. Testers (models) found three bugs beside a zone that still had format 6:

- It [gave no verdict](bugs/unfinalized-receiver-blocks-a-takeover.md) for an absent sender, so a write-off stranded a protected job.
- It [kept moves](bugs/old-zone-keeps-a-void-move.md) that a takeover had voided.
- It [could not resume](bugs/paused-job-moves-to-an-old-zone.md) a paused job.

No seed could find them, since seeds use these features only after every site is finalized. That is now the product's rule too.

## Options

| Option | Outcome |
| --- | --- |
| Teach a zone of format 6 each case | It may run 0.4.1, which we cannot change |
| Such a job never moves to such a zone | A zone does not know which of its jobs are paused or upgraded. A protected job can also get there through a third zone, before the sink has heard |
| Finalize the sink last | One check would cover everything. But `zone recover` and the sink's own recovery would wait for the slowest zone's operator |
| A zone refuses standbys, pauses and later versions while it knows of a zone that is not finalized | **Chosen** |

A format falls only when a zone is restored, and such a zone admits no job. So the check cannot go stale. It has three callers, and no state or timer of its own. A resume and `standby clear` are never refused.

## What it costs

One zone that is slow to upgrade keeps the whole federation without these features, until it is finalized or written off. The refusal names it.

A zone that has never been heard counts as finalized. Otherwise announcing a zone would stop every pause until it had started. So the manual requires new zones to run this release, and nothing checks that. The code that erases copies of jobs in an unfinalized zone stays for that case.

## Changed tests

A second reader (a model) found these as strict, given the refusal that the manual and the changelog state. The refusals of a later version had no test, so it added `VersionsTest.noJobGetsALaterVersion…` and `norIsOneCreatedAtALaterVersion`. `LiveJobTest` now also checks that a resume is not refused.

| Test | Change |
| --- | --- |
| `TakeoverTest.aJobOnItsWayToAnUnfinalizedZoneIsTakenOver`, a known bug | Replaced. The standbys are refused, and once z2 is finalized the same story must end in the takeover |
| `StandbyCopiesTest.aCopyIsErasedOnceItsJobHasGoneToAZoneThatIsNotFinalized`, `StandbyNoteTest.aSiteLogsNoNoteUntilItIsFinalized` | They log the standby note directly. Their assertions are unchanged |

# Joining the workers

"Main" is 0.4.1, and "the branch" is the unreleased work on takeovers and live jobs.

## Choices between the lines

| Subject | Kept | Why |
| --- | --- | --- |
| Choosing a worker | Main's `rank` and `KindRecord`, inside the branch's `Sweep`, `JobLists` and `Assignments` | Main has the rules, and the branch has no scan of all jobs in one turn |
| Failed jobs | Main's sets of them, reviewed by name | The branch swept every job for each change of rank |
| Waiting rehearsals | Polled in every turn | The branch calls `onPlaced` only after a sweep, which can take a minute. Their 3 s would have run over |
| A worker that is logged again for its code | It keeps its age | That happens at `finalize`. Every worker would have seemed new, and offered no room |
| A Start whose wait is too long | Main's `FirstWaits`. The zone's second Start is gone, as on the branch | Only workers of 0.4.0 needed it |
| A restored zone (C8: the branch's `Assignments` signed Reassigns) | Main's rule, with the flag set in `Assignments` | Without the flag, two tests of `MistakenRestoreTest` fail |
| Half a character | Judged for each step, not for each task | A live job's task can hold paid steps and a new one. `ReplayTest.norOneThatGoesOnToANewStep` |
| The Node worker | Main's record, now one for each kind | The branch added a second kind |

## Findings

**Rehearsals of live and versioned jobs (C6).** Their steps need the sink, so a rehearsal failed a sound worker, or ended one that lacked version 1.
Such kinds are no longer offered for rehearsal, and a drain tests a suspected worker with one real job.
I first took that for enough. But a live job that sleeps reports `TRIED` with nothing computed, which cleared a broken worker, and it got all 20 jobs. `TRIED` now says `none_due`.
The price: a drain of live jobs to a suspected worker waits until its test job steps. `RehearsedKindsTest`.

**Query ids** passed 2⁵³, and a JavaScript worker rounded them. They now have the layout of `OrderNumbers`. A test in `LiveJobTest`.

**A job that keeps moving never paid.** See [its account](../bugs/moving-job-never-paid.md). The options:

- Let the worker decline the Stop. That misses a job that has not started, and needs a loop of retries.
- Ask the sink. That adds a round trip, and cannot tell the old zone's last payment from the new zone's first.
- Have the worker report its first payment. Chosen. A worker that does not say that it reports holds up no move.

Only requested moves wait, since a drain takes a job once. At 240 ms between sites, the longest gap fell from 45 s to 1.6 s, and back-to-back moves of that job slowed from 300 to 530 ms.

**Queries that loop.** See [its account](../bugs/looping-queries-starve-jobs.md). One limit for the worker would have refused good questions after four bad ones, so a question and a job have shares of it.

**`code drop` missed a new job.** See [its account](../bugs/code-drop-misses-a-new-job.md).
A logged "closing" state in each zone would also work, but an interrupted command would leave creates refused. The drop itself is that fence, so the command drops, looks again, and takes the drop back.
A job that is created in that moment with no `--code-version` starts at the next version, as it would after a drop that stands.

**Revoking the sink's authority.** See [its account](../bugs/sink-revocation-locks-out-workers.md). Workers report the authority's generation, and not the description's version, which also rises for changes that lock nobody out.
My first Node code took the text before the first certificate for one. `NodeWorkerIT` caught it.

**A late pause.** `pause` timed out, `resume` saw a running job and sent nothing, and the pause then acted. The reverse pays a job that was called paused.
Both now end the epoch that a late call would name. That costs a record for a job that is already as wanted. `JobClientTest`.

**An instruction's ciphertext** is now bound to its key's hash (`InboxKeyTest`). The manual says that a zone's backup opens it. A worker still keeps no list of the keys that it has seen.

# payments-ends-on-a-backups-last-page

**Found by** the tester (a model) of [the fix](payments-spans-a-restore.md) that lets no wait vouch for a listing.

**How it showed.** `payments` had a slow reader, and fetched its last page from a restored sink. The true data was put back while the reader was still on that page. It exited 0 with 27,142 of 44,381 payments.

**Cause.** It checked the sink before and after the listing, and neither check says what served the pages in between.

**Fix.** The first check gives each shard's last sequence, and the list must reach it, or the command exits with 3. For one job it must reach the sequence in that job's row. A sound ledger only grows, so its list always does.
That was run on two shards, empty, under load and archived, with a retired job, and against 0.3.0.

**Test.** `PaymentsCommandTest.aListingMustReach…` and `aJobsListingMustReach…`, which failed before the fix. The tester's script now sees exit 3, and its control the whole list.

**Cost.** None: it makes no more calls.

**What only the check afterwards can see,** by reading. A backup that has itself paid as far as that sequence, and one that takes the sink's place between the first check and the call for a job's row. So that check stays, and still does not wait.
The Java client's streams have no such rule. A program that follows the ledger goes on from the last sequence that it got.

**The test's flake.** `PaymentsCommandTest` once failed 4 runs of 16 at once. That run's output was not to hand, and 64 more runs passed, so the cause is not proven. Three things in it depended on timing, and all are gone.
Its sink counted calls, though the client repeats a call after a silent second: it now answers a repeat as it did the first. It freed its port before it listened there. And a starved JVM could outlast the command's 30 s.

**The tester of the fix** (a model) got exit 0 from all of 95 listings of a sound ledger, through nine faults of the sink's leader and archiving, and found the rewritten test as strict.

## A second fix

The tester of the sink (a model) showed the first of those cases in 0.4.0, on real processes. Every site was restored under a slow reader, and paid on past its place. The list joined two histories and exited with 0, since only a sequence joined one page to the next.

`OneHistory` now begins each page with the last payment of the one before, and fails with `DATA_LOSS` if that has changed. So one payment a page is read twice. `ShardedSinkTest.orHasBeenReplacedByALongerOne` failed before. Its tester (a model) got each of 4,710 payments once from a sink of 0.4.0, and tried no restore.

**Turned down.** Showing the first page's mark would let a reader of a false copy halt the true data.

**What remains.** Two separate calls of `paymentsAfter` are still joined by a sequence. With an off-site log, no payment that was listed is ever replaced.

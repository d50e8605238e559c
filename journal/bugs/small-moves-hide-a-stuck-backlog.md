# small-moves-hide-a-stuck-backlog

**Found by** the tester of [an earlier fix](zone-that-cannot-sign-stops-jobs.md) (a model), by reading, and shown in the simulator by the fixer of links (a model).

**How it showed.** A drain's big states got no verdict from z2, while one small move a second went there and was done. The drain's jobs that were bound for a healthy z3 stayed behind the next big one.

**Cause.** `Route.isStalled` took any verdict for progress, though requests have a lane and a share of the window of their own, and so make no room for a drain.

**Fix.** A full window is stalled if the backlog itself has had no verdict for 3 s. Places under `max_unsettled_per_link` are shared, so there any verdict still counts.

**Test.** `StuckZonesTest.norDoBigOnesThatGetNoVerdictWhileSmallMovesToThatZoneDo` failed before.

**Cost.** None beyond that of any stalled drain, whose waiting jobs are looked at again four times a second.

**Not so.** The lead also feared that the big states themselves would wait for ever. By reading, `isStalled` has no part in that. A QUIC link that passes only small datagrams [falls silent](smaller-mtu-stalls-for-ever.md) and turns to gRPC, where the bulk lane is a stream that watches its own silence. And after `reclaim_after_ms` a big state is reclaimed by the express lane.

**The tester of the fix** (a model) drained states of 3 MiB over a narrow link beside small moves, twice, and both finished. It did not show that the old code stalled there.

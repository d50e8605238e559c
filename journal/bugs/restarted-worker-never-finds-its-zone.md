# A restarted worker never finds its zone

**Open.** Found by the tester of the core (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** A zone's three replicas are replaced one by one, and only the new replicas get the new federation file. The worker follows by itself, and `status` passes. At its next restart it dials the three old addresses for ever, and all the zone's jobs stop. It is connected to the sink, which has the new description.

**Cause.** A worker learns descriptions only from its zone's orders, and keeps none. Nothing reports the version of the file that a worker started from.

**Left to try.** No fix has been tried. Let a worker that cannot reach its zone call `GetSites` at the sink. Have `status` warn of workers whose files list none of the zone's replicas. Until then, give workers the new file too.

**Test.** None. It was shown only on a running cluster.

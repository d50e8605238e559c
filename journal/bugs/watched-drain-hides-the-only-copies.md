# A watched drain does not warn of a zone's only copies

**Found by** the tester of the core (a model), on real processes of 0.5.0. Rank 3.

**How it showed.** z02 was z01's only standby. It was drained with `--detach`, and then `drain watch`. Both exited with 0, and neither warned that z01's only copies were there.

**Cause.** Only `drain` itself waited for copies to move, and for the peers to hear that the zone was empty.

**Fix.** Both commands end in `DrainCommand.follow`. It skips those waits if the zone has been reopened since.

**Test.** `UnknownAnswersTest.aWatchedDrainNames…`.

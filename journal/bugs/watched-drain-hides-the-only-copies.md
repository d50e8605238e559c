# A watched drain does not warn of a zone's only copies

**Open.** Found by the tester of the core (a model), and shown on real processes of 0.5.0. Rank 3.

**How it shows.** z02 is z01's only standby. It is drained with `--detach`, and then `drain watch`. Both exit with 0, and neither warns that z01's only copies are there. By reading, neither waits for copies to move to another standby, nor for the peers to hear that the zone is empty.

**Cause.** Only `DrainCommand.call` runs `CopyHandOver` and `awaitPeersKnowingItIsEmpty`. `ChosenDrain.watch` does not.

**Left to try.** No fix has been tried. Do both at the end of `DrainWatch.follow`, for a whole drain.

**Test.** None. The fault is in the command, and needs a running cluster.

# many-kinds-take-any-job

**Found by** a reader who listed the manual's promises (a model). Rank 2. It was shown in the simulator.

**How it showed.** A zone whose workers had over 256 kinds was sent jobs of a kind that none of them had. They were admitted, and did not pay.

**Cause.** Past that number it listed no kinds, which senders took to mean all.

**Fix.** It then lists each kind once, with all its workers' room together. An empty list means none.

**Test.** `WorkerPoolTest.noJobIsStoppedForAZoneThatLacksItsKind` with 300 kinds, which failed before the fix.

**Cost.** Such a zone's answers to pings are longer. It lists at most 10,000 kinds, and other zones send it no job of a kind beyond those.

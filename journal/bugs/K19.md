# A full zone's leader came near its heap's limit in a drain

**Found by:** a reader of the project's records (a model).

**How it showed:** An old measurement: 770,000 jobs with the shortest ids were all taken, and the leader peaked at 912 MiB of 1 GiB in their drain.

**Cause:** The guard then counted too little for each job. Its count was raised before 0.3.0, and the run was not repeated.

**Fix:** None was needed. With `-Xmx256m`, a zone on real processes took 165,306 jobs with the shortest ids and no more. Its uncapped drain then finished in 12 s. No replica ended or had a full collection, and the most heap after any collection was 180 MiB.
With the default heap of 1 GiB, a zone took 655,101 such jobs and no more, and drained into two others in 47 s on four cores. The most heap after any collection was 428 MiB, again with no full collection. Each size was drained once.

**Test.** `FullZoneTest` has the guard. The heap in a drain has none, since it is a measurement.

# A full zone's leader came near its heap's limit in a drain

**Found by:** a reader of the project's records (a model).

**How it showed:** An old measurement: 770,000 jobs with the shortest ids were all taken, and the leader peaked at 912 MiB of 1 GiB in their drain.

**Cause:** The guard then counted too little for each job. Its count was raised before 0.3.0, and the run was not repeated.

**Fix:** None was needed. With `-Xmx256m`, a zone on real processes took 165,306 jobs with the shortest ids and no more. Its uncapped drain then finished in 12 s. No replica ended or had a full collection, and the most heap after any collection was 180 MiB. That was one run, and a full heap of 1 GiB was not tried.

# undo-misses-old-arrivals

**Found by** a model that followed the manual as a new operator. A wrong answer. Nothing was lost, and the jobs paid on where they were.

**How it showed.** Release 0.2.0 drained 18 jobs. After the upgrade, `drain undo` said "This brought back 0 of the 18 jobs", and exited with 0. An earlier run of the same steps had brought back all 18.

**Cause.** A zone stores a verdict either packed in the job's row, or in a row of its own. Releases up to 0.2.0 wrote only the second form, and `History.arrivalOf` read only the first.
The good run probably still had the drain in its log, which this release applied again in the packed form. That was not checked.

**Fix.** `arrivalOf` reads both forms, as the class's other lookups do. A job that never came from another zone costs no read.

**Test.** `OldDataTest.checkWhatAnUndoWouldSendBack` failed on the data of 0.1.0, and passed on the other four sets. With the fix, the cluster that showed the bug brought back all 18.

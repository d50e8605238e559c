# An upgraded worker lists nothing of its own build

**Found by** a tester of this release's fixes (a model), on real processes. No release had it. Rank 1.

**How it showed.** A job paid 100 on 0.5.0, and 999 after the upgrade, with the same files and no error. One scanned its jar for rules with Guava's `ClassPath`. Another read `./fee.txt` from a folder in its `Class-Path`, or listed a folder there.

**Cause.** The new loader served a file only by its exact name, and behind a URL of its own. `getURLs()` left the job's jars out.

**Fix.** Whatever can be listed or opened as a file gets an ordinary URL, of a temporary copy that is written from the hashed bytes when it is first asked for. A folder's names are resolved as paths. A list that a jar or folder outside the build would add to fails the step.

**Tests.** `JobLoaderTest.aJobCanListItsJarsAndFolders` compares each way with an ordinary class loader. `butFailsIfAnotherJobsJarWouldAddToTheList` has the rest. Neither was run without the fix, but the tester's scripts were.

**Cost.** A worker that is killed leaves those copies in the temporary folder. A jar's copy keeps the order of its entries, as on 0.5.0, and that order is not hashed.

**Not done.** A class's code source is still its jar on the disk, since jobs find files beside it that way. `getResources` of a file that the build has leaves out another version's file of that name, with no error.

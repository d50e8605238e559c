# The worker's libraries replaced a job's own

**Found by:** the tester of payments (a model).

**How it showed:** A job that brought its own version of a Guava class paid 100 where its code computes 101. `ServiceLoader` in a step found none of the job's providers.

**Cause:** The jobs' class loader asked the worker's first, and step threads kept the worker's as their context loader.

**Fix:** `JobLoader` puts the jobs' jars first. Only Custody's own classes, protobuf and SLF4J are shared. The worker's other libraries follow, so a jar that leaned on them still works, and they are loaded afresh: taken from the worker's loader, one could be linked against another version of a class than the job that calls it.

**Test:** `JobLoaderTest`, two of whose three tests failed before.

**Cost:** A job that was paid with the worker's version of a library, and whose own differs, now fails its replay. The changelog has the upgrade step.

**The tester of the fix (a model):** reran its case, and noted from reading that a job's own `protobuf-java-util` would now be linked against the worker's protobuf, of another release. So all of `com.google.protobuf` is shared again, as in 0.3.0: `JobLoaderTest.protobufsUtilitiesAreOfTheSameReleaseAsItsCore` failed before. Another tester found [the same fault between two jars](two-jars-share-a-resource.md).

# Three small bugs of builds

**Found by** the tester of this release's fixes (a model), by reading. No release had them. Each test failed before its fix, but for the last, whose function is new.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A worker did not start if a manifest's `Class-Path` named a `.pom` or a `.so` | It copied every file there as a jar | It skips one that is no ZIP file, as Java does, and logs that | `JobLoaderTest.aClassPathMayNameAFileThatIsNoJar` |
| Five workers' jars differed only under `META-INF`. After `finalize`, one of them was refused, and so was the build before theirs | Each pin took one of the four places that a version has | Builds that were pinned from one of 0.5.0 share its place | `VersionsTest.andTheyCountAsOneOfTheBuildsThatAZoneKeeps` |
| `code list` showed one build twice while a worker of 0.5.0 ran it | That worker sends only the former fingerprint | It is counted under the accepted build | `CodeCommandTest` |

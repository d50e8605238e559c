# Commands pass over a zone that their file lacks

**Found by** `OldFederationFileTest`, which runs each command with a federation file that is one change old, and by the tester of the clients (a model).

**How it showed.** With a file from before a zone joined, these exited with 0:

| Command | What it left out |
| --- | --- |
| `sender withdraw`, `sender allow` | That zone, so **a withdrawn sender was still paid there** |
| `takeover undo` | The jobs in that zone. It said "0 jobs" |
| `federation announce` | That zone, so it did not hear of a revocation |
| `federation refresh` | Nothing, but it called the file as new as the sites' |

`drain` gave no warning that it held such a zone's only standby copies. A sender whose job had moved to such a zone got "there is no zone", with exit 2.

With a file from before a zone moved, `finalize`, `takeover undo`, `standby show` and `replica vouch` called that zone down.

**Cause.** Each took its list of zones from the file.

**Fix.** Each checks the file against a running site, and exits with 3 if it lacks a zone. They still add no zone by themselves, since no root key in the file vouches for a new one. A command that asks single replicas asks other sites before it calls a site down (`SiteReports.find`).

**Tests.** `OldFederationFileTest` and `OldFilesTest.aSenderIsTold…`.

**Cost.** One more call.

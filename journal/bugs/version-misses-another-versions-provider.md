# A version misses another version's provider

**Found by** the author of the new loader (a model), by reading. No release had it.

**How it showed.** Release 0.5.0 put every version's jar on each version's path. A job that took a service provider or an optional class from there found none after the upgrade. It raised no error, and could pay other amounts under a build that 0.5.0 had accepted.

**Cause.** The former fingerprint claimed that the build was the one which 0.5.0 ran, though its loader served less.

**Options.**

| Option | Why, or why not |
| --- | --- |
| Serve the other jar, and hash it | A new version's provider would change what the old one pays, and break its replays |
| Fail whenever the job asks | No version could ever replace a provider or drop a library, since workers need both jars |
| Have the zone say which builds it took over from 0.5.0, and fail only those | It needs a new field, and has no way out before the zone is finalized |
| **Drop the claim** | A zone that only knows the former fingerprint then waits for `code accept`. Any other notices nothing |

**Fix.** A build has no former fingerprint if another version's jar adds any provider, or a file that the build's code names. The worker logs the files. A class or file that the job asks for by a computed name cannot be known beforehand, so that step fails and names it.

**Tests.** In `JobLoaderTest`, `aVersionThatLacksAnothersProvider…` and `aVersionFailsIfItComputes…` failed before the fix.

**Cost.** Such a build needs one `code accept` at the upgrade, even if no job used the file. A later version cannot add a file that an earlier one looks for by a computed name. On 0.5.0 that changed what the earlier one paid.

**Still open.** A job that collects every file of one name, with `getResources`, got another version's file too on 0.5.0. It now gets only its own, with no error, and its build still counts as accepted. `JobLoaderTest.aVersionThatCollectsEveryFile…` is marked as a known bug.
Left to try: drop the claim, or fail the step, when a build that lists such files lies beside another version that has one.

# lost-archive-blocks-archiving-for-good

**Open.** Found by the tester of the fixes to the sink (a model). The fix of [archive-dir-not-mounted](archive-dir-not-mounted.md) caused it.

**How it shows.** The storage of the archive is lost for good, with its newest file. `ledger archive` is refused from then on, so no later payment can be freed.

**Cause.** `Archiver.requireEarlierFile` knows the archive by its last file. A lost file looks like storage that is not mounted.

**Likely fix, not tried.** Only the operator can tell the two apart, so `ledger archive` needs a way to give the file up. The first fix stays, since freeing payments into the wrong directory is worse.

**Test.** None, since the right behaviour needs that option.

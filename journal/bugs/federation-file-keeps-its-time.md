# federation-file-keeps-its-time

**Found by** the fixer of keys (a model), from a lead.

**How it showed.** In a test, a newer federation file with the old one's time of modification was never read. A tool that gives every file one fixed time would so leave running workers and clients without a new authority or replica.

**Cause.** `FederationWatch` took the same time for the same file.

**Fix.** It compares the text, as `Credentials` does for certificates, and parses only what has changed.

**Test.** `FederationWatchTest.aFileIsReadAgainThoughItsTimeIsTheSame`, which failed before for a file that had been readable.

**Cost.** A worker reads the file four times a second, where it only asked for its time, and a client once.

**The tester of the fix** (a model) found nothing. A worker followed a file whose time never changed, and outlived one that was empty, cut off, not UTF-8 or missing.

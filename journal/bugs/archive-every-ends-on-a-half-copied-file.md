# archive-every-ends-on-a-half-copied-file

**Found by** a tester of the operator's tools (a model). Rank 3.

**How it showed.** A round of `ledger archive --every` that began while the federation file was half copied ended the command with exit 2.

**Cause.** The loop caught only the command's own kind of failure, and not what libraries throw for a bad file or certificate.

**Fix.** It reports anything but a bug, and goes on.

**Test.** `ArchiveIT.aCommandThatKeepsRunningOutlasts…`, which failed before the fix.

**Cost.** A mistyped path is now reported at each round, and does not end the command.

**Elsewhere,** by reading: replicas, workers, the Java client and `federation targets --follow` read those files again only through `FederationWatch` and `Credentials`, which keep what they had.

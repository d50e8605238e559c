# `federation refresh` misses a lost zone's revoked keys

**Found by** the tester of the tools (a model).

**How it showed.** A written-off zone revoked its keys. `announce` and an auditor's `refresh` both succeeded, and the auditor's `verify` went on accepting those keys.

**Cause.** A write-off takes the last version, which breaks the description's signature. So sites dropped what was announced, and handed out nothing of such a zone.

**Fix.** From format 8 a site keeps the newest description that the zone's root key signed, beside the write-off, and gives it to whoever asks about that zone. `announce` sends the signed file. The site's own rules do not use it.

Of a zone that was written off earlier, no site has a signed description. If the sink lists revoked keys that the file lacks, `refresh` exits with 3 and asks for the file.

**Test.** `KnownSitesTest.aWrittenOffZonesRevocationsAreKeptAndHandedOut`, and `WriteOffIT`.

**Cost.** A field of format 8. `status` does not warn that a file lacks such a revocation.

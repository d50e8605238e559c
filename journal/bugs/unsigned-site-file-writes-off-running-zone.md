# unsigned-site-file-writes-off-running-zone

**Found by** the tester of keys and evidence (a model).

**How it showed.** A `site.json` with `"writtenOff": true` and no valid signature passed `federation add` and `announce`. The running zone's jobs were stranded, and an export by its revoked keys verified again.

**Cause.** [A write-off was a flag in a description](../deciding-a-write-off.md). `Federations` skipped the signature of such a file, and kept all of it.

**Fix.** `federation add`, `SetSite` and a leader's start take no write-off. Neither does a zone from a peer's advert.

**Test.** `FederationsTest.aDescriptionThatSaysWrittenOffIsRefused` and `aReplicaTakesNoWriteOffFromItsFile`, `TrustTest.noCallerOrFileWritesAZoneOff`, and `WriteOffIT`.

**Cost.** Programs that wrote a zone off by `SetSite` must call `WriteOff`.

**Leads that went with it.** The command used to replace the file's description with the sink's, which undid a revocation that the sink had not heard. The two are now merged.
So a lost zone's keys can also be revoked afterwards, by its root key. And the sink now holds a description to 64 KiB, as zones did, so that no site can make `GetSink` too big to read.

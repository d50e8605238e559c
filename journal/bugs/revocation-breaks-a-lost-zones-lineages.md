# An earlier revocation broke a lost zone's lineages

**Found by** a tester (a model), twice on real processes. Without `--revoke`, the same steps passed. No release kept records at the sink.

**How it showed.** A sound zone ran `keys rotate-signing --revoke`, and the audit passed. The zone was then destroyed and taken over. Every lineage that it had a part in before the revocation was incomplete, and could not be exported, though the jobs paid on. That broke promise 3. The manual warned only of revoking a zone's keys after its loss.

**Cause.** A sound zone certifies its tree again with its new keys, but the sink keeps each record with its first signatures. Auditors counted such a copy only if its writer said that it was restored, which a lost zone cannot say.

**Fix.** They also [count it](../revoked-keys.md) if the writer is absent, declared lost or written off, and mark it in the same way.

**Tests.** `NoWithoutProofTest.soDoTheRecordsOfAZoneThatIsLost` failed before the fix. `butNotThoseOfAZoneThatOnlyDoesNotAnswer` holds the other side.

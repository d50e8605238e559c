# verify-blames-export-for-unknown-zone

**Found by** the tester of keys and evidence (a model).

**How it showed.** With a federation file from before a zone joined, an honest export "does not verify", with exit 1.

**Cause.** An unknown zone was an error like any other in the evidence.

**Fix.** It has a type of its own. `verify` exits 3 and asks for a newer file, and `verifier-go` exits 3 too.

**Test.** `ExportIT.aFileThatLacksAZoneLeavesAnExportUnjudged`.

**Cost.** None.

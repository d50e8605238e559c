# go-verifier-refuses-federation-file

**Found by** the tester of keys and evidence (a model).

**How it showed.** Once a zone had removed its highest replica, `verifier-go` refused the federation file.

**Cause.** It refuses unknown fields, so that a misspelt list of revoked keys cannot pass for none, and it lacked `highestNumber`.

**Fix.** It has the field.

**Test.** `ExportIT.readAFederationFileWithEveryFieldOfASite`, which also fails if a site gains a field that it does not set.

**Cost.** None.

# root-backup-dies-with-its-authority

**Found by** the tester of operators' tools (a model). 0.3.0 has it too.

**How it showed.** `root/` was backed up at founding, as the manual said, and put back after the TLS authority had been replaced. It could issue no certificate, and the error asked for a newer backup, which did not exist.

**Cause.** `rotate-tls` puts a new private key in `root/`, and nothing said to back that up.

**Fix.** The command and the manual say so. The error names the way out, which is another `rotate-tls`.

**Tests.** `ChangesTest.aRootFromBeforeARotationNamesTheCure`, and a check of the reminder in `SeparateOperatorsIT`.

**What remains.** That way out needs one surviving certificate of the site's operators. With none, and no newer backup, the site's jobs go on paying but nobody can manage it. Mending that takes a way to change a site without calling it, which is a new feature, and we did not try.

**The tester of the fix** (a model) showed that a newer backup works, and so does the way out. The first script still fails, since it restores the old backup and takes no advice.

# latin1-locale-garbles-listings

**Found by** the second tester of clients and connectors (a model). Rank 2.

**How it showed.** With `LC_ALL=de_DE.ISO-8859-1`, `payments --json` gave the payee `??? ?odz` and exited 0, and a drain's undo file named a job that did not exist.

**Cause.** `System.out` encodes by the locale. The launcher mends only a missing one.

**Fix.** `--json` and `--csv` are always UTF-8, which is what JSON must be and what `move --file` reads. Tables for people still follow the terminal.

**Test.** `ExactOutputTest.outputForProgramsIsUtf8InAnyLocale`, which failed before the fix.

**Cost.** A script that read those listings as Latin-1 must read them as UTF-8.

**The tester of the fix** read it and found nothing, but had no time to run it.

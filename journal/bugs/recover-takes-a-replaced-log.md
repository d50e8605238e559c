# recover-takes-a-replaced-log

**Found by** a tester of the fixes (a model), by reading.

**How it showed.** `ledger recover` took an old copy of a shard's log, or a log that the shard had given up for another. With no database, nothing said that steps which the bank had paid were now in doubt.

**Cause.** Such a log is whole, and has the right root key. Only others know that the shard went on.

**Fix.** Each zone says how far it has heard that the shard has shipped. The command refuses a log that ends sooner, unless it is given `--import-database` or `--lost-end`. A leader that was elected since the shard died has heard nothing, so if every zone has one the check passes.

Two smaller gaps went with it. `ledger check-backup` now checks the log's root key, as a recovery does. `ledger recover` checks the log before it brings an old `site.json` up to date.

**Test.** `RecoveryIT`.

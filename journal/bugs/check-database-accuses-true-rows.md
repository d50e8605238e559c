# `check-database` accuses true rows

**Found by** the tester of the tools (a model).

**How it showed.** Beside one forged row far past the ledger's end, it listed hundreds that the sink had written, or was about to.

**Cause.** The highest sequence in the tables was taken for how far they had been fed.

**Fix.** The comparison ends at the highest sequence that the ledger has reached. A row past that is extra only if the ledger still lacks it after the row was read.

**Test.** `JobHistoryIT`.

# undo-file-is-refused

**Found by** the tester of the fixes to imports (a model). Rank 2. It was never released.

**How it showed.** `move --file` refused a drain's own undo file, since it had `loan 7` among plain ids.

**Cause.** The fix of [import-pays-rules-and-footers](import-pays-rules-and-footers.md) applied to files of moves too. `RowFileTest.idsComeBackAsTheyWereListed` had caught that, and was changed to fit.

**Fix.** A note in a file of moves can make no job, so there a full row may have any id. `1.0` is refused only in a CSV file of new jobs.

**Test.** That test has its `loan 1` back, with two more ids, and reads them as `move --file` does.

**Cost.** A total with a second cell in a file of moves is reported as an unknown job, after the other rows have moved.

For an id such as `1e+5`, see [import-pays-summary-rows](import-pays-summary-rows.md).

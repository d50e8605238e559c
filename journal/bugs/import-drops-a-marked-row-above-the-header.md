# import-drops-a-marked-row-above-the-header

**Found by** the tester (a model) of [import-pays-a-struck-out-row](import-pays-a-struck-out-row.md), which widened it.

**How it showed.** The row `_r_,5`, sorted above the header, was skipped as a title, and the import exited with 0.

**Cause.** One pattern says both what is no id below the header and what is a title above it. The fix added more of Markdown's markup to it.

**Fix.** One word in markup, with other cells beside it, may be a row, and so is an error above the header too.

**Test.** Two cases in `RowFileTest` were read without an error before the fix.

**Cost.** A title such as `**Payroll**,2027` must be removed.

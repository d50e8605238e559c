# import-takes-a-cut-file

**Found by** the tester of the fixes to calls and evidence (a model). Rank 2. It was never released.

**How it showed.** A file of 100 jobs was cut inside a long note under `--ignore-column`. 63 were imported, and the command exited 0.

**Cause.** A second look at [K3](K3.md) spared a last row whose last cell is not read. That row is whole, but its missing line break is the only sign that later rows are lost.

**Fix.** Only a last column with no heading is spared, as after a Markdown table's closing bar.

**Test.** `RowFileTest.aFileThatIsCutInsideAnIgnoredCellIsRefused` failed before. It replaces the sample that asked for the opposite.

**Cost.** Such a file needs its line break, like any other.

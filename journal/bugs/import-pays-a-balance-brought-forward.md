# An import pays a balance brought forward

**Found by** the reviewer of the design (a model), who generated statements. The manual had admitted the case.

**How it showed.** A statement began with a balance brought forward, under an id like the others'. `job import` with no `--count` made it a job, and it paid. So did 998 of 1,000 such files, and `job send --file` did the same.

**Cause.** Guesses about totals and notes stood in for a count. A good file and a bad one can have the same bytes.

**Fix.** `job import` and `job send --file` require `--count`, for CSV, JSON Lines and `--dry-run` alike. No message gives the file's own count. The guesses are deleted: `Totals`, `Notes` and the doubts, about 350 lines.

A list of jobs that exist needs no count. The review proposed to refuse any text above its header, which would have refused every spreadsheet with a title. The command asks the sink instead, and refuses such a line only if it names a job.

**Tests.** `RowFileTest.aBalanceOrATrailerIsRefusedWithNoFigureThatWouldLetItIn`, and `MadeUpFilesTest`, with 5,760 good files and as many with a false row.

**Cost.** Every script that imports must give a count, and exits with 2 until it does. A user who counts the file's lines vouches for a trailer, which a guess might have caught.

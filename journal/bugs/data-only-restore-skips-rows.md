# A reader of PostgreSQL skips rows while data alone is restored

**Found by** the project's own records, by reading. A test on real PostgreSQL then showed it.

**How it showed.** A dump of `INSERT` statements was loaded into tables that had kept their keys. With `--jobs`, `steps` can be whole before `payments`. The manual's query then passed effects that had yet to come.

**Cause.** A step may have no effect, so nothing in the tables showed that one was missing.

**Fix.** Each row of `steps` has `lines`, the number of its effects. The query returns a page only if every step from the reader's own through the page's last is there, with all its lines. A step whose `lines` is null never passes, so the query is safe whenever the steps were counted.
`LineCounter` adds the column to older tables and fills it in from the ledger. It takes the newest 100,000 steps first, and does not pause while it finds any to count.

**Tests.** In `PostgresFaultTest`, `norWhileItLoadsOnlyData` fails with the query of 0.4.0, and `theReaderPassesNoStep…` with one that lets a null pass. `theNewestStepsAreCountedFirst` and `theStepsOfAnEarlierRelease…` cover the counting.

**Cost.** Four bytes a step, and a count for each step of a page. Adding the column needs the table's owner. The new query waits while an earlier release leads, and at older steps until they are counted, at up to 1,000 in each of the feed's turns. If the archive has lost uncounted steps, the owner must count them with the manual's statement.
The column does not wait for format 6, since earlier releases name the columns that they insert.

**On real processes,** 0.4.0 fed a table with the column, both beside an upgraded replica and after all had gone back. A dump with its rows was then loaded, with the steps first and the payments out of order. The first fix's query skipped 20 of 3,900 effects, and the present one none.

| Tried or weighed | Why not |
| --- | --- |
| Letting a null pass until a slow round had counted it | That was the first fix. A dump from before the count still let a reader skip |
| Trusting a null in a row whose `xmin` is older than the column | Transaction ids wrap, and a restore can begin before the column is added |

A tester (a model) ran the first fix through one run of 22 faults, which passed, but restored no dump.

# import-pays-a-count-of-rows

**Found by** the tester of the fix of [import-pays-joined-files](import-pays-joined-files.md) (a model). That fix caused the first part.

**How it showed.** A last line of `200`, after 200 sorted numeric ids, became a paying job. Totals of amounts such as `R70` and `Rs. 1,250` also got in, as they had before.

**Cause.** To refuse fewer good files, a last id was taken for a count only if it was the least id. `R70` was read as a name, and the full stop of `Rs.` as a decimal mark.

**Fix.** A count of the rows is refused whatever ids are below it, and both forms are read as amounts.

**Test.** New rows of `RowFileTest`, which were not run without the fix. The finder's script now passes.

**Cost.** A good file whose last id looks like a count of its rows is refused again.

## A count with a number beside it

**Found by** reading (a model), and shown with the reader of files. Below the jobs 7, 8 and 9, the trailer `3;150` became a job. Any small number did that, such as that of a page or a batch.

**Cause.** To refuse fewer good files, a later change took a count for a job if its row had an amount of its own. No release had that exception.

**Fix.** The exception is gone, since doubt must refuse.

**Test.** `MadeUpFilesTest.aLastIdThatCountsTheRowsIsRefusedWhateverIsBesideIt` failed before.

**Cost.** The exception had cut the refused files from 86 to 60 of 5,760 good ones, so those 26 need JSON Lines again.

No tester has tried either fix yet.

# joined-file-changes-a-state

**Found by** reading (a model).

**How it showed.** A file of two columns had no final line break, and another was joined to it. If that began with a title, the first file's last job got the state `1March 2027`. If it had semicolons and decimal commas, the job got `1job;state`, and the later rows got wrong ids.

**Cause.** The reader counted on a joined row having too many cells, and passed over a header that equalled the first.

**Fix.** Among new jobs, every second header is refused, whether it has a line of its own or ends a row's last cell.

**Tests.** Three samples in `RowFileTest.refusesWhatItCannotBeSureOf`, which were read as rows without the fix.

**Cost.** Files that were joined properly are refused too, until the second header is removed. Nothing else shows whether a title has run into the line above it. `move --file` still reads them, since it makes no job.

No tester has tried the fix yet.

# undo-file-moves-another-job

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A program had created a job whose id ends in a no-break space. A drain's undo file listed it, and `move --file` moved the job whose id lacks that space.

**Cause.** The API allows that character, and the reader trims it, since it comes with pasted text.

**Fix.** `move --file` asks the sink about such an id, as it does about one that looks rounded. It trims it only if there is no such job.

**Test.** `RowFileTest.anIdKeepsANoBreakSpaceOnlyIfThereIsSuchAJob`, which failed without the fix.

**Cost.** One call to the sink for each such row.

**Turned down.** Refusing those ids would leave the jobs that have them with no way to move.

No tester has tried the fix yet.

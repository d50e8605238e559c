# done-move-reads-as-sealed

**Found by** the tester that checked a record of requests (a model).

**How it showed.** After `DONE`, and after `GetJob` had said `DEPARTED`, the leader died. Its successor said that the job was sealed with no verdict, and offered to fetch it back.

**Cause.** A leader answered from the verdict and the sink's word as soon as it heard them, and logged them up to a second later. `RETIRED` could go back to `WAITING` in the same way.

**Fix.** `GetJob` and listings go by the log alone. The answer to a move or a retirement hurries the log and waits for it, so no read lags behind an answer. A drain's counts came from the log already.

**Test.** `FinalAnswersTest.aNewLeaderDoesNotTakeBackThatAJobHasGone`, `norThatItHasRetired` and `norWhatAReadHasShown`. All failed before the fix.

**Cost.** One more commit at the sender before each `DONE`, which the zone's own figures for a handoff leave out. A job that a drain has moved may read as `SEALED` at its sender for up to a second longer.

**Turned down.** A new leader could ask the sink, but "done" needs only the Seal there, so the sink may not know the verdict either.

**What its tester found.** Before the fix had landed, one unplanned election under load took back 29 answers. A run with the fix took back none of 3,328.

# A repeat gave an early due time

**Found by** a second reader (a model), by reading. No release had it.

**How it showed.** The date was set back, a step was paid, and the date was set forward again. A repeat of that step, once it was no longer the last, got a due time that was early by the setting back.
A zone can store that time with a state from the middle of a replay. If the step is then lost with the sink, the recovery believes it. In a script, a step was paid 13.5 s early.

**Cause.** The ledger kept the due time by the date of its payment. The repeat added the shard's present setting back, and not the one of that date.

**Fix.** From format 7, each line of the ledger has its own `set_back_ms`. So a repeat gets the time that the first answer gave. The field is absent unless the date is set back.
The repeat of an earlier step in doubt had the same fault. It now reads the recovery's date by the recovery's offset, as the repeat of a last one did.

Storing no due time from the middle of a replay would not do. A recovery that finds only that state would then have no time for the next step.

**Tests.** `RecoveredSinkTest.thatTimeMakesNoStepEarlyThoughTheDateWasSetBackAndThenForward` and `norDoesTheRepeatOfAStepInDoubt`. Both failed before the fix.

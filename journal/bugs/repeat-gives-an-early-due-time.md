# repeat-gives-an-early-due-time

**Open.** **Found by** a second reader (a model), by reading. Nobody has run it.

The ledger keeps each step's next due time by the date of its payment, and not that date's offset. A repeat of a step that is no longer the last gets that time, plus the shard's present setting back.
So the time is too early if the date was set back before the payment, and forward again before the repeat. It does harm only if a zone stores it with a state from the middle of a replay, the step is lost with the sink and the end of its log, and the job's worker dies too. The recovered schedule is then early by the setting back.

**What is left to try.** Keep the offset in each line of the ledger from format 7, or store no state from the middle of a replay with a due time.

# Tests changed with the formats

| Test | Old claim | New claim |
| --- | --- | --- |
| `LeapsTest.fromTheFirstNoteOnEntriesStateAFormatThatTheOldBuildRefuses` | A shard's entries state 3 until its first note, and then the newest format | Removed with that rule. `FormatTest` says that entries state the logged format, which only `finalize` raises |
| `ContainmentTest.norForADisputeFromBeforeTheUpgrade` | A zone switches format 4 on by itself, and then resolves an older dispute | The zone starts with format 3 and is finalized. The rest is unchanged |
| `WorkforceTest` | Any entry states format 3 | The entries of a zone of format 3 do |

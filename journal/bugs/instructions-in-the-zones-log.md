# A zone logs the text of each instruction

**Found by** searching every file of a real cluster for a marked instruction.

**What happened.** The zone's leader wrote each key and body to standard error. That outlives the job's stay, and is often collected in another region. The sink's leader logged its own calls, with their ciphertext, by the same rule.

**Cause.** `AdminLog` logs a new kind of call whole until it is listed there. The simulator has no such log, so its test of secrecy could not see this.

**Fix.** For an instruction or a query, the zone logs only the caller and the job. The sink logs nothing.

**Test.** `AdminLogTest`. The planted bug `instruction-logged` takes the fix out.

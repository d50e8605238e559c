# `drain undo` picked an older drain

**Found by** the tester of the core (a model).

**How it showed.** An eviction's canaries stopped on a broken worker, and the command advised `custody drain undo z01`. That brought back 30 jobs which an earlier drain had moved for good, left the canaries stopped, and exited with 0.

**Cause.** With no id, the command passed over evictions and drains that had moved nothing, however old the next one was.

**Fix.** The advice names the drain. With no id, the command refuses if an eviction that moved jobs came later, or if a whole drain followed one by label.

**What cannot be told.** A whole drain that found the zone empty looks like a repeat of the whole drain before it, so that one is undone.

**Test.** `UndoDrainCommandTest`.

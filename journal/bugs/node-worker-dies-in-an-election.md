# The Node worker died at a planned restart of a leader

**Found by:** the tester of clients (a model).

**How it showed:** It exited with `Could not parse target name ""`.

**Cause:** A replica that knows of no leader sends the trailer `custody-leader` empty, which the protocol did not say. The worker dialled it, and nothing caught the error.

**Fix:** An empty name is none, and an error in a dial only leads to the next. The protocol says so. The worker also doubles its patience after a silence, so that a big Start can cross a slow link.

**Test:** `NodeWorkerIT.paysOnAfterALeadersRestartAndUnderANewAuthority`.

**The tester of the fix (a model):** noted that the doubled patience lasted two minutes. It now ends once a stream has lived four times as long.

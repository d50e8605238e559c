# The Node worker missed a new authority

**Found by:** the tester of clients (a model).

**How it showed:** After `keys rotate-tls sink` it never reached the sink again, and `status` was well.

**Cause:** It read the federation file once, and reported neither lateness nor unreachable shards. The protocol asked for none of these.

**Fix:** It reads the file for each dial and sends both fields, and the protocol asks for that.

**Test:** `NodeWorkerIT.paysOnAfterALeadersRestartAndUnderANewAuthority`.

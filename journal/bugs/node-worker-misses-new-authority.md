# The Node worker missed a new authority

**Found by:** the tester of clients (a model).

**How it showed:** After `keys rotate-tls sink` it never reached the sink again, and `status` was well.

**Cause:** It read the federation file once, and reported neither lateness nor unreachable shards. The protocol asked for none of these.

**Fix:** It reads the file for each dial and sends both fields, and the protocol asks for that.

**Test:** `NodeWorkerIT.paysOnAfterALeadersRestartAndUnderANewAuthority`.

**A lead that was not real:** `keys revoke-old-tls sink` does not ask whether the zones' workers have the new authority, but it cuts none off, since their own certificates are their zones'. On real processes a Java worker with the old federation file paid on for 35 s after it.
It stopped once every replica of the sink had restarted with its new certificate, and did so just the same without the revocation. `status` named it, and it paid again as soon as it had the file. That is why the manual hands out the file before the certificates.

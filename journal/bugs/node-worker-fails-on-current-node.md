# The Node worker could not connect on Node 25 or later

**Found by:** the tester of clients (a model).

**How it showed:** It logged "Setting the TLS ServerName to an IP address is not permitted" for ever.

**Cause:** grpc-js gives the address's host as the server's name.

**Fix:** It gives the site's name.

**Test:** Node 20 warns of what Node 25 refuses, so `NodeWorkerIT.paysAtEachJobsShardInWhateverOrderTheFileListsThem` requires that it gives no such warning. It fails with the fix taken out.

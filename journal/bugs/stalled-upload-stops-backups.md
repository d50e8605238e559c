# One stalled upload to S3 ends all backups

**Found by** a tester (a model), whose server stopped reading one part. No backup followed, and `status` passed.

**Cause.** The SDK ends a call by closing its connection. With the JDK's `HttpURLConnection` over TLS, that waits for the lock which the blocked writer holds.

**Fix.** The SDK uses Apache's client, which ends the socket at once. A call is repeated after 3 s, plus 6 s a MiB.

**Test.** `S3StorageTest.anUploadThatStallsIsEndedAndRepeated`.

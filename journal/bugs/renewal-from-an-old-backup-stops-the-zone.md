# A renewal from an old backup stops the zone

**Found by** the tester who looked for the same mistakes elsewhere (a model).

**How it showed.** With `root/` and `site.json` from before a revocation, `keys renew-tls` succeeded. The replicas loaded the revoked certificates, and served nobody.

**Cause.** Issuing asks no site, since it must work while that is down. It did not read the federation file either, and a process took any renewal.

**Fix.** `keys issue` and `renew-tls` refuse an authority that the federation file shows as revoked. If that file is as old, a running process still keeps its certificate, since the new one's authority is of an earlier generation.

**Test.** `OldFilesTest.anAuthorityThatTheFileShowsAsRevokedIssuesNothing`, and `ChangesTest.aRunningProcessTakesNoRenewalFromAnEarlierAuthority`.

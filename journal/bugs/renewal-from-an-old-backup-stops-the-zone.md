# A renewal from an old backup stops the zone

**Found by** the tester who looked for the same mistakes elsewhere (a model).

**How it showed.** With `root/` and `site.json` from before a revocation, `keys renew-tls` succeeded. The replicas loaded the revoked certificates, and served nobody.

**Cause.** Issuing asks no site, since it must work while that is down. It did not read the federation file either, and a process took any renewal.

**Fix.** `keys issue` and `renew-tls` refuse an authority that the federation file shows as revoked. If that file is as old, a running process still keeps its certificate, since the new one's authority is of an earlier generation.

**Test.** `OldFilesTest.anAuthorityThatTheFileShowsAsRevokedIssuesNothing`, and `ChangesTest.aRunningProcessTakesNoRenewalFromAnEarlierAuthority`.

**The second fix.** With both files old, the command still issued certificates that no site accepts. It now asks the site's replicas and the sink (`OldKeys`). A replica shows its certificate even to a caller that it has revoked, and one from an unknown authority proves that the files are old. `OldFilesTest.aRunningSiteShowsThat…` tests that. It costs up to 5 s if a replica hangs.

At first any unknown authority counted, so one replica that had missed a revocation blocked all issuing. The tester of the fix (a model) found that. Now an authority of an earlier generation does not count, which `OldFilesTest.aReplicaThatMissed…` tests.

If no site answers, it issues, since a site may be down for want of a certificate.

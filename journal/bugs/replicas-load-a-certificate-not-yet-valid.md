# replicas-load-a-certificate-not-yet-valid

**How it showed.** `keys renew-tls` ran on a machine whose clock was two days ahead. Every replica took its new certificate and logged nothing. The next worker that dialled could not connect.

**Cause.** A reload checked the holder and the key, and not the dates.

**Fix.** A reload makes the same check of dates as the peers will. The process keeps its old certificate, logs why, and takes the new one once it is valid.

**Turned down.** Checking the authority too. A worker that has missed the news of a new authority would then keep a certificate that its zone no longer takes.

**Test.** `TrustTest.aRenewalThatIsOutOfDateDoesNotReplaceAGoodCertificate`, for both directions. Both failed before the fix.

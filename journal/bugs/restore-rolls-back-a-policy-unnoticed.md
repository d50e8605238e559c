# restore-rolls-back-a-policy-unnoticed

**Found by** the tester of the core in the zones (a model), on real processes.

**How it showed.** A zone was restored at new addresses, or after `keys rotate-tls`. It lost a residency rule, never noticed, and admitted a forbidden job.

**Cause.** Its first leader logged the newer description, which raised the advert's version to the present time. The zone looked only for a version higher than its own.

**Fix.** The zone stores each step between two versions (`AdvertVersions`), and knows that it lacks a version which it stepped over. It gives a peer no advert before that peer's ping has been compared. If the clock is behind the last version, the step's length depends on the time, so two histories rarely reach one number.

**Test.** `MistakenRestoreTest.aLaterChangeDoesNotHideALostPolicy`.

**Cost.** Up to 1,024 small rows, from format 6. Below that the steps are in memory only, so a zone that restarts again before it hears any peer can still miss this proof.

No tester has tried the fix yet.

# big-state-is-never-fetched

**Found by** the tester of lost zones (a model), in 0.5.0.

**How it showed.** A state of 4 MiB needed 18 s on its link. The link carried 19 MB in 77 s, and the standby said that it had found none.

**Cause.** A fetch was given up after 15 s, and its late answer was dropped.

**Fix.** A late answer is checked and stored like any other. That zone then gets twice as long as the answer took, so that repeats do not fill the link. `custody takeover` says whom the standby is still asking.

**Test.** `LastChanceTest.aStateThatIsSlowToCome…`, at 25 s, which fails without the fix.

**Cost.** The first slow state is sent once more for each 15 s that it takes.

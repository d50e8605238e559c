# departures-calls-a-done-move-unsettled

**Found by** the tester of an auditor's questions (a model), on real processes.

**How it showed.** A receiver was restored from a backup. `departures` of the sound sender called three done moves unsettled.

**Cause.** It read the sender's copies only if the receiver was silent.

**Fix.** It reads the sender's copies first. Without a verdict, a restored receiver makes the outcome `UNKNOWN`. The departures of a zone that was itself restored are listed, and then fail as incomplete.

**Test.** `NoWithoutProofTest.aDepartureHasTheVerdict…` and `aRestoredZoneShowsNeither…` failed before the fix.

**Cost.** None.

No tester has tried the fix yet.

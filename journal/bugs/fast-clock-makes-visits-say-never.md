# fast-clock-makes-visits-say-never

**Found by** the tester of an auditor's questions (a model), on real processes.

**How it showed.** A zone's clock was a day ahead for one Seal. For ever after, `visits` denied the job's stays in two other zones on the true day.

**Cause.** Each date was raised to the latest before it.

**Fix.** A visit spans the earliest to the latest date of its own records, from the Seal that sent the job to the next Admit, and rows show dates as they were signed. A Create or a Retire is taken to be off by as much as those dates run backwards. `where` lists each place between whose two dates the time falls, and exits with 3 if a moment has several.

**Test.** `VisitTest.aCreateAndARetire…`, `NoWithoutProofTest.aSendersFastClock…` and `norDoesTheVisitedZonesOwnClock` failed before the fix.

**Cost.** A period may match too much. A visit also matches the time in which its job was on its way there.

**Turned down.** A running minimum and maximum over the whole chain would make one Seal dated 2099 put every later visit into every period.

**What remains.** Nothing shows a clock to be wrong if the job did not move to or from its zone meanwhile. `departures` goes by the Seal's one date.

No tester has tried the fix yet.

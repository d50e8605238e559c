# A restored zone reused a standby note's version

**Found by** the tester of the operator's tools (a model).

**How it showed.** A zone was restored while the sink was down, and its operator named another standby. The command succeeded, but every other site kept the forgotten note. No job was protected, and the withdrawn standby later took the jobs over.

**Cause.** The command chose the next version before the zone had heard the sink, so the new note had the forgotten one's version. Sites compare notes by version alone.

**Fix.** As it logs a note, the zone refuses a version that a shard already has. A restored zone first waits until every shard has said which it has. Running the command again then signs a higher one. It costs nothing.

**Test.** `StandbyNoteTest.aRestoredZoneTakesNoSecondNoteOfAVersionThatItHasForgotten`.

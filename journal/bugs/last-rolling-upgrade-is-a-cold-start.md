# The last step of a rolling upgrade is a cold start

**Found by** the tester of [K10](K10.md)'s fix (a model), which caused it. With a zone down, stopping the last replica of 0.3.0 stopped all payments for 12 s, and that zone's until it was back.

**Cause.** No process is noted until all run the new build. With the last old one down, the others looked as if they had just started together.

**Fix.** A process remembers having heard from a replica of 0.3.0, and says so with its clock. Until the first note is logged, such a process shows that the start is not cold. The question's mark of a new build is a field of its own, since 0.3.0 answers with all of a question's fields, and would have passed for new.

**Test.** `WitnessesTest.theElectionAfterTheLastOldReplicaStopsIsNotCold`.

**The whole upgrade, on processes.** A sink of 0.3.0 with a database and 100 paying jobs was killed and replaced a process at a time, and in another run all at once, with the database crashed too. Each replica then led in turn, and all three listed the same payments and heads. Every earlier listing was a prefix of that, the database was equal to it, and no job had a gap or a repeat. Each was one run of under 4,000 payments, by a script that CI does not have.

**Cost.** None: until that note the shard has only 0.3.0's protection anyway.

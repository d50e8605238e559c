# After an import, `job retire` calls paid instructions unconsumed

**Found by** a tester (a model), on real processes. Three instructions waited in an old copy of the log, and were then paid. After `ledger recover --import-database`, `job retire` said that the job never consumed them. An operator who sent them again would pay twice.

**Cause.** The database does not have a step's input, so the import left the inbox as the old log had it. A step in doubt does the same.

**Fix.** The sink cannot know, and says so. A live job's step that enters the ledger with no input sets `inbox_in_doubt`. `job retire` and `job show` then give no count, and `job retire` tells the operator to read the payments.

**Test.** `ImportedPaymentsTest.nobodyKnowsWhatIsLeftInTheInbox…` failed before. No test in the project checks the command's words.

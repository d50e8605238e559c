# lost-end-recovery-says-no-money-moved

**Found by** the tester of [the check of a log's end](recover-takes-a-replaced-log.md) (a model). Rank 1.

**How it showed.** After a recovery from an old copy of the log, the report and `status` said that nobody had paid 30 steps in doubt. The bank had paid 29.

**Cause.** Both took the log for whole. The shard cannot know that, since an old copy passes the check if no zone's leader remembers more.

**Fix.** Neither claims it. The report says that the steps were given out only if the log had lost its end.

**Test.** `DeliveryIT` and `RecoveryIT` check the words of `status`.
